"""Four validators with two faulty vendors and a right one. Needs harness.py of the price finds beside it.

--case=clock: two streams are 15 s late, and the vendors' clocks are 15 s ahead of the host's. Binance's handshake has no Date header.
--case=date: the same with a polled third vendor, whose Date header has the vendors' time.
--case=rate: two streams freeze USDT-USD, and derive BTC-USD from it.
--case=replicas: two polled vendors are frozen behind 12 replicas each, which answer in turn.
No bounds after FAULT_SECONDS may miss the market.
"""
import itertools
from harness import *

CASE, FAULT_SECONDS, LAG_SECONDS = get_option("case", "clock"), 21, 15
RESPONSE_COUNTERS = collections.defaultdict(itertools.count)
BaseHTTPRequestHandler.date_time_string = lambda handler, render=BaseHTTPRequestHandler.date_time_string: render(
    handler, time.time() + (LAG_SECONDS if CASE == "date" else 0))


def get_true_price(elapsed_seconds):
    return 85 if CASE == "replicas" or CASE != "rate" and elapsed_seconds > FAULT_SECONDS else 100


def get_quotes(vendor, elapsed_seconds):
    sequence, is_right = int(elapsed_seconds * 10), vendor in ("binance", "right")
    if CASE == "rate" and not is_right and elapsed_seconds > FAULT_SECONDS:
        return {"BTC-USD": build_order(100 / 0.9, sequence), "USDT-USD": build_order(1, FAULT_SECONDS * 10)}
    if CASE == "rate":
        return {"BTC-USD": build_order(100, sequence), "USDT-USD": build_order(0.9 if elapsed_seconds > FAULT_SECONDS else 1, sequence)}
    if CASE == "replicas" and not is_right:
        return {"BTC-USD": build_order(100, next(RESPONSE_COUNTERS[vendor]) % 12)}
    return {"BTC-USD": build_order(get_true_price(elapsed_seconds - (0 if is_right else LAG_SECONDS)), sequence)}


configs = build_stream_config("okx") + build_stream_config("bybit") + (
    build_poll_config("right") if CASE == "date" else build_stream_config("binance"))
if CASE == "replicas":
    configs = ["".join(map(build_poll_config, (f"a{index}", f"b{index}", "right"))) for index in range(VALIDATOR_COUNT)]
network = Network(["BTC-USD", "USDT-USD"], configs, 2, get_quotes)
wrong_count = 0
for round_number in range(9, 22):
    result = network.wait_for_round(round_number)["BTC-USD"]
    wrong_count += network.round_seconds - network.genesis_seconds > FAULT_SECONDS and result.compute_miss(
        get_true_price(2 * round_number)) >= MAX_MISS
    print(round_number, result)
report_result(wrong_count > 0, f"{wrong_count} rounds miss the market")
