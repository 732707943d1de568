# SO82: one noisy vendor of a rate unprices directly quoted pairs

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNoisyVendorOfARateLeavesDirectBooksPriced` (`internal/feed`)

A regression of SO70, which no release had: 78 of 90 results had no price. The noisy quote was always updated last, and its path entered every converted quote. The fix is that of SO81.
