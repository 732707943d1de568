# KE5: a pair that is frozen at every vendor stays priced

- **State:** partly fixed. A quiet pair stays priced for up to 4 minutes; with growing sizes, for 10 minutes, or without a limit if it is pegged.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestConstantPriceWithGrowingSizesExpires`, `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`)

Constant prices now expire after 10 minutes (KE5b). The rest is the input of a lull or a stablecoin, and an expected failure in `TestAmbiguousInputsSetNoWrongPrice`.

**No fix is left.** No vendor shows the move, so only a shorter limit helps. In the design review, 60 s and 30 s priced 95.4% and 80.0% of the recorded FX market instead of 99.9%, and neither removes the wrong price within the limit.
