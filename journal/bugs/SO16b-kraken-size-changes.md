# SO16b: Kraken's ticker may omit changes of size

- **State:** fixed. Kraken sends changes of size, and a cancellation that repeats the last timestamp no longer measures a delay.
- **Found by:** an independent tester (a model)
- **Test:** `TestCancellationWithTheLastTimestampShowsNoDelay`

`sources/kraken_ticker_omits_size_changes` assumes that the trigger `bbo` fires only for a new price. A constant USDT-USD is then `frozen` at Kraken.

Kraken's reference page for the ticker speaks of a change in the best price levels, and does not say whether a level includes its size. A second check of that page (docs.kraken.com, `spot-websocket-v2/ticker`) found the same words. A search of public issues and client code found no recording of consecutive tickers that settles it. So the reading is neither confirmed nor refuted, and no live exchange was reachable.

No fix was tried. The channel `book` would settle it, but needs a new adapter with checksums, which could not be tested against the vendor either. The error is an abstention, never a wrong price.

The script now ends early with a harness error: its Bitstamp mock has no `timestamp`, which the preset requires, so the pair already lacks a price before the outage. Kraken is `frozen` then, and `live` in the control.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
