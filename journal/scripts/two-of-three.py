"""Vendors a and b are each 1.5% off in 8 other pairs, so no pair has two wrong vendors. All three agree on BTC-USD.

--control: only a is wrong. Needs harness.py of the price finds beside it.
"""
from harness import *

PAIRS = ["BTC-USD"] + [f"T{index}-USD" for index in range(99)]
WRONG_PAIRS = {"a": PAIRS[1:9], "b": [] if IS_CONTROL else PAIRS[9:17], "c": []}


def get_quotes(vendor, elapsed_seconds):
    return {pair: build_book(101.5 if pair in WRONG_PAIRS[vendor] else 100, vendor, pair, int(elapsed_seconds * 10)) for pair in PAIRS}


results = Network(PAIRS, "".join(map(build_poll_config, "abc")), 2, get_quotes).wait_for_round(12)
firm_count = sum(result.price is not None for result in results.values())
report_result(results["BTC-USD"].price is None, f"{firm_count} of {len(PAIRS)} pairs are firm; BTC-USD is {results['BTC-USD']}")
