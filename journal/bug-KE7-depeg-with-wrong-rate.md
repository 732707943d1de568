# KE7: a depeg multiplies a quote by the wrong rate

- **State:** partly fixed. Two vendors that freeze a rate before a depeg, and keep their converted books active, set the price. The last vendor of a rate can support it with its own wrong direct quote.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestContinuedRateConvertsNoPriceWithoutADirectQuote`, `TestAmbiguousRandomCasesSetNoWrongPrice`, `TestKnownLastVendorOfARateConfirmsItWithItsDirectQuote` (`internal/feed`)

A converted move now needs a newer rate, a direct quote, or another pair that implies the rate (SO42). Refusing the direct quote of the last vendor failed: five exchanges then had no price during an outage of Kraken or Coinbase.

**Same inputs.** For the two frozen rates: the asset moves at two active vendors, and the third is wrong (KE11). For the last vendor: the rate is constant while one of its vendors is down, and the asset moves at all others. The failed attempt of SO73 also applies to the first case.
