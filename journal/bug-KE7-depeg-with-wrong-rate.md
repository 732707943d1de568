# KE7: a depeg multiplies a quote by the wrong rate

- **State:** open, by an independent model-made [review](review-bounds-and-restarts.md). With one vendor of a rate down for an hour, the other sets a firm price 11% off, with an evidence age of 1 s. The case of two frozen rates has two wrong vendors, and is an assumption.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestKnownActiveBooksFollowAFrozenRate`, `TestKnownLastVendorOfARateConfirmsItWithItsDirectQuote`

A converted move now needs a newer rate, a direct quote, or another pair that implies the rate (SO42). Refusing the direct quote of the last vendor failed: five exchanges then had no price during an outage of Kraken or Coinbase.

**Same inputs.** For the two frozen rates: the asset moves at two active vendors, and the third is wrong (KE11). For the last vendor: the rate is constant while one of its vendors is down, and the asset moves at all others. The failed attempt of SO73 also applies to the first case.

The account above precedes [interval fusion](interval-fusion.md), which the state describes.
