"""Four validators and three mock vendors, for the rules of 88b84e6f. Needs harness.py of the price finds beside it.

--case=noise: Binance's stream has noise of 1 to 3%. --control adds a Date header to its handshake.
--case=trend-noise: the same while the market rises by 1.5 bps a second.
--case=trend-bias: Binance is 3% wrong in that market. --clock-lead=SECONDS sets the vendors' clocks ahead.
--case=healthy: no vendor is wrong, the rates are quiet, and that market falls by 10% in 5 s. It also takes --clock-lead.
--case=reversals: two streams are 15 s late beside an equally slow clock, and the market falls and then reverses every 2 s.
--case=polled-noise: the same noise at a polled vendor whose Date header is 3 s ahead. --control corrects that header.
--case=quiet-rate: one vendor turns 3% wrong in both pairs, and one right vendor's USDC-USD has no orders. --control gives it orders.
  --order-interval=SECONDS gives that book an order at this interval.
--case=stale-rate: one vendor's USDC-USD is frozen 2% off, and another vendor turns 3% wrong in BTC-USD. --control corrects USDC-USD.
--case=sizeless: two right vendors quote 21 ticks without sizes, and the third is 3% wrong from the start. --control adds sizes.
--case=sizeless-join: the third first lists the pair while the market is 30 bps higher, and turns wrong later. --control lists it at once.
--case=late-move: two vendors are frozen behind 12 replicas, and the market falls after the start. --control lets it fall before.
--case=replica-restart: the market falls before the start, and the validators restart with their history. --control omits the restart.
--case=rate-start: two vendors derive BTC-USD from frozen rates, and the depeg precedes the start. --control lets it follow.
"""
import itertools
from harness import *

CASE, FAULT_SECONDS, FIRST_ROUND, LAST_ROUND = get_option("case", "noise"), 21, get_option("first", 16), get_option("last", 45)
ORDER_SECONDS, CLOCK_LEAD_SECONDS = get_option("order-interval", 0), get_option("clock-lead", 0)
RESPONSE_COUNTERS = collections.defaultdict(itertools.count)
BaseHTTPRequestHandler.date_time_string = lambda handler, render=BaseHTTPRequestHandler.date_time_string: render(
    handler, time.time() + (3 if CASE == "polled-noise" and not IS_CONTROL else 0))
if CASE in ("noise", "trend-noise", "trend-bias") and IS_CONTROL:
    import socketserver
    socketserver._SocketWriter.write = lambda writer, data, write=socketserver._SocketWriter.write: write(writer, data.replace(
        b"Upgrade: websocket\r\n", time.strftime(
            "Upgrade: websocket\r\nDate: %a, %d %b %Y %H:%M:%S GMT\r\n", time.gmtime(time.time() + CLOCK_LEAD_SECONDS)).encode()))


def get_true_price(elapsed_seconds):
    if CASE in ("late-move", "replica-restart"):
        return 100 if CASE == "late-move" and not IS_CONTROL and elapsed_seconds < FAULT_SECONDS else 85
    if CASE in ("quiet-rate", "stale-rate"):
        return 100 + min(1, max(0, elapsed_seconds / 15))
    if CASE == "reversals":
        return 100 if elapsed_seconds < 41 else 90 - 2 * ((elapsed_seconds - 41) // 2 % 2)
    if CASE == "healthy":
        return 100 + 0.015 * elapsed_seconds - 2 * min(5, max(0, elapsed_seconds - 45))
    if CASE in ("trend-noise", "trend-bias"):
        return 100 + 0.015 * elapsed_seconds
    if CASE == "sizeless-join":
        return 100 if elapsed_seconds > 14 or elapsed_seconds < 4 else 100.3
    return 100


def get_quotes(vendor, elapsed_seconds):
    sequence, price = int(elapsed_seconds * 10), get_true_price(elapsed_seconds)
    is_third, has_fault = vendor in ("binance", "kraken", "third"), elapsed_seconds > FAULT_SECONDS
    if CASE in ("healthy", "trend-bias"):
        quote = build_order(price * (1.03 if CASE == "trend-bias" and is_third and elapsed_seconds > 6 else 1), sequence)
        rate = build_order(1, min(sequence, 0) + max(0, elapsed_seconds // 30))
        return {"BTC-USD": quote._replace(timestamp=time.time() + CLOCK_LEAD_SECONDS), "USDC-USD": rate, "USDT-USD": rate}
    if CASE == "reversals":
        return {"BTC-USD": build_order(get_true_price(elapsed_seconds - (0 if is_third else 15)), sequence)}
    if CASE.endswith("noise"):
        noise = (0.01 + 0.02 * compute_uniform("size", sequence)) * (1 if compute_uniform("sign", sequence) < 0.5 else -1)
        return {"BTC-USD": build_order(price * (1 + noise * (is_third and elapsed_seconds > 6)), sequence)}
    if CASE in ("quiet-rate", "stale-rate"):
        factor = 1.03 if is_third and has_fault else 1
        rate = build_order(factor if CASE == "quiet-rate" else 1, sequence)
        if vendor == "okx" and not IS_CONTROL:
            rate = build_order(1 if CASE == "quiet-rate" else 0.98, min(sequence, 0) if CASE == "quiet-rate" else 0)
            if ORDER_SECONDS:
                rate = build_order(1, min(sequence, 0) + max(0, elapsed_seconds // ORDER_SECONDS))
        return {"BTC-USD": build_order(price * factor, sequence), "USDC-USD": rate}
    if CASE == "sizeless-join" and is_third and elapsed_seconds < 6 and not IS_CONTROL:
        return {}
    if CASE.startswith("sizeless"):
        midpoint = price * (1.03 if is_third and (has_fault or CASE == "sizeless") else 1) + 0.001 * int(21 * compute_uniform(vendor, sequence))
        return {"BTC-USD": Quote(midpoint - 0.005, midpoint + 0.005, 1000 + sequence, 1000 + sequence)}
    if CASE == "rate-start":
        rate = 0.9 if has_fault or not IS_CONTROL else 1
        if is_third:
            return {"BTC-USD": build_order(100, sequence), "USDT-USD": build_order(rate, sequence)}
        return {"BTC-USD": build_order(100 / rate, sequence), "USDT-USD": build_order(1, min(sequence, 200) if IS_CONTROL else 0)}
    return {"BTC-USD": build_order(price, sequence) if is_third else build_order(100, next(RESPONSE_COUNTERS[vendor]) % 12)}


configs = build_stream_config("okx") + build_stream_config("bybit") + (
    build_poll_config("third") if CASE == "polled-noise" else build_stream_config("kraken" if "rate" in CASE else "binance"))
if CASE in ("late-move", "replica-restart", "sizeless", "sizeless-join"):
    configs = ["".join(map(build_poll_config, (f"a{index}", f"b{index}", "third"))) for index in range(VALIDATOR_COUNT)]
if CASE == "sizeless" and not IS_CONTROL or CASE == "sizeless-join":
    configs = [text.replace('activity_paths = ["bid_size", "ask_size"]\n', "") for text in configs]
network = Network(["BTC-USD", "USDC-USD", "USDT-USD"], configs, 2, get_quotes)
outcomes = ""
for round_number in range(FIRST_ROUND, LAST_ROUND + 1):
    if CASE == "replica-restart" and not IS_CONTROL and round_number == FIRST_ROUND + 5:
        for index in range(VALIDATOR_COUNT):
            network.stop_validator(index)
            network.start_validator(index)
    results = network.wait_for_round(round_number)
    result = results and results["BTC-USD"]
    outcomes += ("-" if not result or result.estimate is None else "W" if result.compute_miss(get_true_price(2 * round_number)) >= MAX_MISS
                 else "F" if result.price else "b")
    print(round_number, result, flush=True)
print(f"{outcomes} firm={outcomes.count('F')} bounds_only={outcomes.count('b')} wrong={outcomes.count('W')} missing={outcomes.count('-')}")
exit_script(0)
