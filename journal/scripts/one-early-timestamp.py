"""OKX dates its messages 2 s ahead for 0.3 s, once. Both streams are timely and right, so every later round must be firm.

--control: all timestamps are right. Needs harness.py of the price finds beside it.
"""
from harness import *


def get_quotes(vendor, elapsed_seconds):
    book = build_book(100, vendor, int(elapsed_seconds * 10))
    is_ahead = vendor == "okx" and 5 < elapsed_seconds < 5.3 and not IS_CONTROL
    return {"BTC-USD": book._replace(timestamp=time.time() + 2) if is_ahead else book}


network = Network(["BTC-USD"], build_stream_config("kraken") + build_stream_config("okx"), 2, get_quotes)
results = [network.wait_for_round(round_number)["BTC-USD"] for round_number in range(6, 21)]
firm_count = sum(result.price is not None for result in results)
report_result(firm_count < len(results), f"BTC-USD is firm in {firm_count} of {len(results)} rounds: {results[-1]}")
