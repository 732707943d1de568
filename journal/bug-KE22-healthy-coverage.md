# KE22: healthy pairs miss 99.9% priced

- **State:** open. A pair with one narrow book now has bounds, but no firm price; one without recent orders at two vendors has no estimate.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestThreeHealthyVendorsBoundEveryPair`, `TestHealthyPairsArePricedAtRealUpdateRates`

The fix of KE4 widened this on purpose: it is the input of one wrong vendor inside wide books.

The floors of release 4f00945 over all pairs are expected failures of their original tests ([the list](loosened-tests.md#floors-over-all-pairs)).

The account above precedes [interval fusion](interval-fusion.md), which the state describes.
