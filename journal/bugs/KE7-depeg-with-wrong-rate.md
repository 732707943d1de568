# KE7: a depeg multiplies a quote by the wrong rate

- **State:** [fixed](../wrong-firm-prices.md#the-last-vendor-of-a-rate-ke7) for the last vendor of a rate, which set a firm price 11% off with an evidence age of 1 s. The case of two frozen rates has two wrong vendors, and is an assumption, by an independent model-made [review](../review-bounds-and-restarts.md).
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestLastVendorOfARateDoesNotConfirmItWithItsDirectQuote`, `TestContinuedRateAgesAndExpiresWithItsLastAgreement`, and the expected failure `TestKnownActiveBooksFollowAFrozenRate`

A converted move now needs a newer rate, a direct quote, or another pair that implies the rate (SO42). Refusing the direct quote of the last vendor failed: five exchanges then had no price during an outage of Kraken or Coinbase.

**Same inputs.** For the two frozen rates: the asset moves at two active vendors, and the third is wrong (KE11). For the last vendor: the rate is constant while one of its vendors is down, and the asset moves at all others. The failed attempt of SO73 also applies to the first case.

That fix missed a second vendor that freezes instead of failing ([SO420](../review-vendors-and-codings.md#findings)).

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
