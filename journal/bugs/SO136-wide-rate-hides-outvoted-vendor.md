# SO136: a wide rate hides that a converted vendor is outvoted

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWideRateHidesNoOutvotedVendor` (`internal/feed`)

A regression of SO101, which no release had. The uncertainty of the rate now counts only against dispersion. The tester's script still lacks the quiet pairs in the first round of the error, which is SO61.
