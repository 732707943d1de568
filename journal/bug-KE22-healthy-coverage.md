# KE22: healthy pairs miss 99.9% priced

- **State:** open. A pair without two narrow books with recent orders has no price.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestAmbiguousInputsLeaveAHealthyPairPriced` (`internal/feed`), `TestKnownThreeHealthyVendorsLeaveThinPairsUnpriced` (`internal/market`)

The fix of KE4 widened this on purpose: it is the input of one wrong vendor inside wide books.

The floors of release 4f00945 over all pairs are expected failures of their original tests ([the list](loosened-tests.md#floors-over-all-pairs)).
