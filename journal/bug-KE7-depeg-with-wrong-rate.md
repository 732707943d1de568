# KE7: a depeg multiplies a quote by the wrong rate

- **State:** partly fixed. The last vendor of a rate can confirm it with its own wrong direct quote.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestContinuedRateConvertsNoPriceWithoutADirectQuote` (`internal/feed`)

A converted move now needs a newer rate, a direct quote, or another pair that implies the rate (SO42). Refusing the direct quote of the last vendor failed: five exchanges then had no price during an outage of Kraken or Coinbase. The remainder has no test.
