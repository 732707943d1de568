"""Four validators with healthy vendors of given latencies. Needs harness.py of the price finds beside it.

--vendors=: comma-separated NAME:MIN_MS[-MAX_MS][:MIN_INTERVAL]. NAME is a stream protocol, or else a polled source. The times are round trips.
--others=: the vendors of v1 to v3, if they differ from those of v0. --period=, --duration=, --order-interval=: seconds.
--hang=NAME,...: from 19.5 s on, these polled sources do not answer, except with --control.
Every round must be firm, and count the report of v0.
"""
import contextlib
import queue
from harness import *

PERIOD_SECONDS, DURATION_SECONDS = get_option("period", 2.0), get_option("duration", 40)
ORDER_INTERVAL_SECONDS, HUNG_VENDORS = get_option("order-interval", 0.1), get_option("hang", "").split(",")
GENESIS_SECONDS = math.ceil(time.time()) + 8
LATENCY_RANGES = {}


def get_quotes(vendor, elapsed_seconds):
    if vendor in LATENCY_RANGES:
        is_hung = vendor in HUNG_VENDORS and elapsed_seconds > 19.5 and not IS_CONTROL
        time.sleep(30 if is_hung else random.uniform(*LATENCY_RANGES[vendor]))
    order_index = int((time.time() + compute_uniform(vendor) * ORDER_INTERVAL_SECONDS) / ORDER_INTERVAL_SECONDS)
    return {"BTC-USD": build_book(100, vendor, order_index)}


def forward_bytes(source, destination, delay_seconds):
    chunks = queue.Queue()

    def write_chunks():
        with contextlib.suppress(OSError):
            while (chunk := chunks.get())[1]:
                sleep_until(chunk[0] + delay_seconds)
                destination.sendall(chunk[1])

    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=write_chunks, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            chunks.put((time.time(), data))
    chunks.put((0, b""))


def accept_connections(listener, delay_seconds):
    while True:
        ends = listener.accept()[0], socket.create_connection(mock.server.socket.getsockname())
        for source, destination in (ends, ends[::-1]):
            threading.Thread(target=forward_bytes, args=(source, destination, delay_seconds), daemon=True).start()


def build_source_config(description):
    name, latencies, *min_interval = description.split(":")
    seconds = [int(text) / 1e3 for text in latencies.split("-")]
    if name not in StreamSession.SEPARATORS:
        LATENCY_RANGES[name] = seconds[0], seconds[-1]
        extra = f'min_interval = "{min_interval[0]}"' if min_interval else ""
        return build_poll_config(name, extra).replace("HTTP_MOCK", "http://" + mock.address)
    listener = reserve_port()
    listener.listen()
    threading.Thread(target=accept_connections, args=(listener, seconds[0] / 2), daemon=True).start()
    return build_stream_config(name).replace("WS_MOCK", f"ws://127.0.0.1:{listener.getsockname()[1]}")


mock = MockServer(get_quotes)
mock.genesis_seconds = GENESIS_SECONDS
vendors = get_option("vendors", "")
configs = ["".join(map(build_source_config, text.split(","))) for text in [vendors] + 3 * [get_option("others", vendors)]]
network = Network(["BTC-USD"], configs, PERIOD_SECONDS, genesis_seconds=GENESIS_SECONDS)
round_numbers = range(math.ceil(10 / PERIOD_SECONDS), int(DURATION_SECONDS / PERIOD_SECONDS) + 1)
outcomes, delays, published_rounds = "", [], []
for round_number in round_numbers:
    results = network.wait_for_round(round_number)
    delays.append(time.time() - GENESIS_SECONDS - round_number * PERIOD_SECONDS)
    outcomes += "s" if not results else "F" if results["BTC-USD"].price else "b" if results["BTC-USD"].estimate else "-"
    if results:
        published_rounds.append(round_number)
time.sleep(1)
incomplete_count = sum(fetch_json(f"{network.api_urls[0]}/v1/rounds/{number}")["counted"] == "0e" for number in published_rounds)
report_result(outcomes.count("F") < len(outcomes) or incomplete_count > 0,
              f"{outcomes.count('F')} of {len(outcomes)} rounds are firm, {incomplete_count} omit v0, "
              f"the highest delay is {max(delays):.2f} s: {outcomes}")
