# KE7: a depeg multiplies a quote by the wrong rate

- **State:** proposed as an assumption, which needs an independent check. One of two seeds is fixed. A healthy market gives the same input: a move of the asset at a constant rate, with at most one wrong vendor.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestKnownActiveBooksFollowAFrozenRate`, `TestKnownLastVendorOfARateConfirmsItWithItsDirectQuote`

A converted move now needs a newer rate, a direct quote, or another pair that implies the rate (SO42). Refusing the direct quote of the last vendor failed: five exchanges then had no price during an outage of Kraken or Coinbase.

**Same inputs.** For the two frozen rates: the asset moves at two active vendors, and the third is wrong (KE11). For the last vendor: the rate is constant while one of its vendors is down, and the asset moves at all others. The failed attempt of SO73 also applies to the first case.

The account above precedes [interval fusion](interval-fusion.md), which the state describes.
