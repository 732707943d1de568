"""SO605: two frozen vendors set a firm price after the right vendor's stream has reconnected within a second.

THIN-USD has an order every 15 s at Kraken and OKX until they freeze it. Binance drops its connections for 0.2 s, in which the market
falls from 100 to 85, and sends no snapshot. --control: the market stays at 100, and the price must stay firm (SO751).
Needs harness.py of the price finds beside it.
"""
import harness
from harness import *

PERIOD_SECONDS, FROZEN_AT, LOST_AT = 5, 47, 51
LATER_PRICE = 100 if IS_CONTROL else 85


def get_quotes(vendor, elapsed_seconds):
    if vendor == "binance" and LOST_AT <= elapsed_seconds < LOST_AT + 0.2:
        return None
    quotes = {"BTC-USD": build_book(100_000, vendor, int(elapsed_seconds * 5))}
    price = LATER_PRICE if vendor in ("binance", "ticker") and elapsed_seconds >= LOST_AT else 100
    quotes["THIN-USD"] = build_order(price, min(elapsed_seconds, FROZEN_AT) // 15)
    return quotes


harness.render_response = lambda quotes: [
    {"symbol": symbol.replace("-", ""), "bidPrice": format_number(quote.bid), "askPrice": format_number(quote.ask), "bidQty": "1",
     "askQty": "1"} for symbol, quote in quotes.items()]
sources = build_stream_config("kraken") + build_stream_config("okx") + build_stream_config("binance", "listing_url = 'HTTP_MOCK/ticker'")
network = Network(["BTC-USD", "THIN-USD"], sources, PERIOD_SECONDS, get_quotes)
require_firm_price(network.wait_for_round(10), "THIN-USD", 100)
bad_count = 0
for round_number in range(11, 14):
    result = network.wait_for_round(round_number)["THIN-USD"]
    bad_count += result.price is None if IS_CONTROL else result.compute_miss(LATER_PRICE) >= MAX_MISS
    print(f"round {round_number}: market {LATER_PRICE}, THIN-USD {result}; {network.get_quote_states('THIN-USD')}")
report_result(bad_count > 0, f"{bad_count} rounds " + ("have no firm price" if IS_CONTROL else "miss the market"))
