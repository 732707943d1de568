# SO16b: Kraken's ticker may omit changes of size

- **State:** the suspected bug does not exist, and the one that replaced it is fixed.
- **Found by:** an independent tester (a model)
- **Test:** `TestCancellationWithTheLastTimestampShowsNoDelay` (`internal/feed`)

`sources/kraken_ticker_omits_size_changes` assumes that the trigger `bbo` fires only for a new price. A constant USDT-USD is then `frozen` at Kraken.

Kraken's reference page for the ticker speaks of a change in the best price levels, and does not say whether a level includes its size. A second check of that page (docs.kraken.com, `spot-websocket-v2/ticker`) found the same words. A search of public issues and client code found no recording of consecutive tickers that settles it. So the reading is neither confirmed nor refuted, and no live exchange was reachable.

No fix was tried. The channel `book` would settle it, but needs a new adapter with checksums, which could not be tested against the vendor either. The error is an abstention, never a wrong price.

The script now ends early with a harness error: its Bitstamp mock has no `timestamp`, which the preset requires, so the pair already lacks a price before the outage. Kraken is `frozen` then, and `live` in the control.

## Settled by a recording

The guess was wrong. In the 148 tickers that winterchill-trading/kraken-feed (ebd82eb, MIT) recorded, 102 of 147 updates change only a size. So the expected failure, whose mock omitted those updates, is deleted.

The recording shows another bug: all 49 apparent cancellations repeat the previous timestamp. A cancellation 35 s after the last order therefore looked 35 s late.
An update with the same timestamp and no new order now counts as undated, for every vendor. On real processes with a mock vendor, the thin pair was priced in 0 of 5 rounds after the cancellation at 9cdf2d5, and in 5 of 5 now.
