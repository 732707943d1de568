"""SC1: a fall of 50 bps a second begins 2 s before a sample, after the start of the last poll. The responses take 1.5 s.

--streams: the vendors stream instead, and deliver nothing from the start of the fall, as to a busy host.
--control: nothing is delayed, and the price must be firm and right. Needs harness.py of the price finds beside it.
"""
from harness import *

PERIOD_SECONDS, SAMPLE_AT, IS_STREAMED = 10, 40, "--streams" in sys.argv
FALL_AT = SAMPLE_AT - (1.6 if IS_STREAMED else 2)


def get_price(elapsed_seconds):
    return 100 * math.exp(-0.005 * max(0, elapsed_seconds - FALL_AT))


def get_quotes(vendor, elapsed_seconds):
    if not IS_CONTROL and not IS_STREAMED:
        time.sleep(1.5)
    elif not IS_CONTROL and FALL_AT < elapsed_seconds < SAMPLE_AT:
        time.sleep(SAMPLE_AT + 0.3 - elapsed_seconds)
    return {"BTC-USD": build_book(get_price(elapsed_seconds), vendor, int(elapsed_seconds * 10))}


sources = map(build_stream_config, ["kraken", "okx", "binance"]) if IS_STREAMED else map(build_poll_config, "abc")
network = Network(["BTC-USD"], "".join(sources), PERIOD_SECONDS, get_quotes)
print("before the fall:", network.wait_for_round(3)["BTC-USD"])
result = network.wait_for_round(4)["BTC-USD"]
market = get_price(network.round_seconds - network.genesis_seconds)
report_result(result.compute_miss(market) >= MAX_MISS or IS_CONTROL and result.price is None, f"market {market:.5g}, {result}")
