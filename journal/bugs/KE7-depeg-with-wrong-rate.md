# KE7: a depeg multiplies a quote by the wrong rate

- **State:** partly fixed. Busy books that follow two frozen rates no longer outvote the right vendor, unless they hardly move because the asset falls with the stablecoin, or the validator starts without history after the depeg. The fix costs [SO1310](SO1310-quiet-rate-unprices-busy-books.md). [The complete rule](../look-alike-faults.md#busy-books-follow-two-frozen-rates-ke7) was built, and let one wrong vendor remove over half of the safe prices. The account below precedes [the sound price rules](../sound-price-rules.md).
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestLastVendorOfARateDoesNotConfirmItWithItsDirectQuote`, `TestContinuedRateAgesAndExpiresWithItsLastAgreement`, `TestFaultsThatResembleAHealthyMarketSetNoWrongPrice`, `TestBusyBooksThatFollowTwoFrozenRatesOutvoteNoVendor`; expected failure: `TestKnownAssetThatFallsWithItsFrozenRateKeepsItsPrice` (`internal/feed`)

A converted move now needs a newer rate, a direct quote, or another pair that implies the rate (SO42). Refusing the direct quote of the last vendor failed: five exchanges then had no price during an outage of Kraken or Coinbase.

**Same inputs.** For the two frozen rates: the asset moves at two active vendors, and the third is wrong (KE11). For the last vendor: the rate is constant while one of its vendors is down, and the asset moves at all others. The failed attempt of SO73 also applies to the first case.

That fix missed a second vendor that freezes instead of failing ([SO420](../review-vendors-and-codings.md#findings)).

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
