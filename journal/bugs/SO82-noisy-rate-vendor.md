# SO82: one noisy vendor of a rate unprices directly quoted pairs

- **State:** open. It has returned with the sound price rules, and its test is now an expected failure of SO92: 9 of 15 reports are not firm instead of none. The account below precedes [those rules](../sound-price-rules.md).
- **Found by:** an independent tester (a model)
- **Test:** `TestNoisyVendorOfARateLeavesDirectBooksPriced` (`internal/feed`)

A regression of SO70, which no release had: 78 of 90 results had no price. The noisy quote was always updated last, and its path entered every converted quote. The fix is that of SO81.
