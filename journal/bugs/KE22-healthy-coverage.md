# KE22: healthy pairs miss 99.9% priced

- **State:** assumption. A book that is the only narrow one, or the only one with recent orders, is the same input as one wrong vendor. Missing prices that the books would allow are SO280. See [the equal inputs](../source-limits.md#equal-inputs).
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestOnlyNarrowBookEqualsAWrongVendorInsideWideBooks`, `TestOnlyBookWithRecentOrdersEqualsAWrongVendorBesideFrozenOnes`

The fix of KE4 widened this on purpose: it is the input of one wrong vendor inside wide books.

The floors of release 4f00945 over all pairs are expected failures of their original tests ([the list](../loosened-tests.md#floors-over-all-pairs)).

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
