# KE7: a depeg multiplies a quote by the wrong rate

- **State:** partly fixed. The last vendor of a rate is fixed, and the known seed of two frozen rates passes. Busy books that follow two frozen rates still outvote the right vendor. That was listed as an assumption, but the equal run has a wrong vendor too, so wide bounds would be right in both. The account below precedes [the sound price rules](../sound-price-rules.md).
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestLastVendorOfARateDoesNotConfirmItWithItsDirectQuote`, `TestContinuedRateAgesAndExpiresWithItsLastAgreement`, `TestFaultsThatResembleAHealthyMarketSetNoWrongPrice`; expected failure: `TestKnownBusyBooksThatFollowTwoFrozenRatesOutvoteTheRightVendor` (`internal/feed`)

A converted move now needs a newer rate, a direct quote, or another pair that implies the rate (SO42). Refusing the direct quote of the last vendor failed: five exchanges then had no price during an outage of Kraken or Coinbase.

**Same inputs.** For the two frozen rates: the asset moves at two active vendors, and the third is wrong (KE11). For the last vendor: the rate is constant while one of its vendors is down, and the asset moves at all others. The failed attempt of SO73 also applies to the first case.

That fix missed a second vendor that freezes instead of failing ([SO420](../review-vendors-and-codings.md#findings)).

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
