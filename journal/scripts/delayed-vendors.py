"""SC1: vendors behind a loopback proxy that delays each direction. Needs harness.py of the price finds beside it.

--vendors=okx,binance: streams, or polled sources if a name is no protocol. --up=, --down=: the delays in seconds. --period=: seconds.
--fall: the market falls by 50 bps a second from 12 s on. --stall=: the streams deliver nothing for that long before the sample at 20 s,
just after a ping, and the fall begins with the stall. Without either, every round must be firm.
"""
import contextlib
import queue
from harness import *

VENDORS, PERIOD_SECONDS = get_option("vendors", "kraken,okx,binance").split(","), get_option("period", 2)
UP_SECONDS, DOWN_SECONDS, STALL_SECONDS = get_option("up", 0.0), get_option("down", 0.0), get_option("stall", 0.0)
FALL_AT = 20 - STALL_SECONDS if STALL_SECONDS else 12 if "--fall" in sys.argv else math.inf
GENESIS_SECONDS = math.ceil(time.time()) + 8


def get_price(elapsed_seconds):
    return 100 * math.exp(-0.005 * max(0, elapsed_seconds - FALL_AT))


def forward_bytes(source, destination, delay_seconds):
    chunks = queue.Queue()

    def write_chunks():
        with contextlib.suppress(OSError):
            while (chunk := chunks.get())[1]:
                is_stalled = STALL_SECONDS and not IS_CONTROL and FALL_AT < chunk[0] - GENESIS_SECONDS < 20.3
                sleep_until(GENESIS_SECONDS + 20.3 if is_stalled else chunk[0] + delay_seconds)
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_RDWR)

    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=write_chunks, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            chunks.put((time.time(), data))
    chunks.put((0, b""))


def serve_connection(client):
    if STALL_SECONDS:
        # The pings keep the phase of the handshake.
        time.sleep((FALL_AT - get_option("lead", 0.1) - time.time()) % 1)
    server = socket.create_connection(mock.server.socket.getsockname())
    threading.Thread(target=forward_bytes, args=(client, server, UP_SECONDS), daemon=True).start()
    forward_bytes(server, client, DOWN_SECONDS)


def accept_connections():
    while True:
        threading.Thread(target=serve_connection, args=(listener.accept()[0],), daemon=True).start()


mock = MockServer(lambda vendor, elapsed: {"BTC-USD": build_book(get_price(elapsed), vendor, int(elapsed * 10))})
mock.genesis_seconds = GENESIS_SECONDS
listener = reserve_port()
listener.listen()
threading.Thread(target=accept_connections, daemon=True).start()
address = f"127.0.0.1:{listener.getsockname()[1]}"
sources = "".join((build_stream_config if name in StreamSession.SEPARATORS else build_poll_config)(name) for name in VENDORS)
sources = sources.replace("HTTP_MOCK", "http://" + address).replace("WS_MOCK", "ws://" + address)
network = Network(["BTC-USD"], sources, PERIOD_SECONDS, genesis_seconds=GENESIS_SECONDS)
firm_count = miss_count = 0
round_numbers = range(10 // PERIOD_SECONDS, 30 // PERIOD_SECONDS + 1)
for round_number in round_numbers:
    result = network.wait_for_round(round_number)["BTC-USD"]
    market = get_price(network.round_seconds - GENESIS_SECONDS)
    firm_count += result.price is not None
    miss_count += result.compute_miss(market) >= MAX_MISS
    print(f"round {round_number}: market {market:.5g}, {result}, miss {result.compute_miss(market) * 1e4:.0f} bps")
report_result(miss_count > 0 or FALL_AT == math.inf and firm_count < len(round_numbers),
              f"{firm_count} of {len(round_numbers)} rounds are firm, and {miss_count} miss the market")
