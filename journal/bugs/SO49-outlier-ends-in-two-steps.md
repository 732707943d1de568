# SO49: an outlier that ends in two steps revives frozen books

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestErrorsThatEndNearAFrozenBookDoNotRenewIt` (`internal/feed`)

A regression of the first [price guard](../price-guard.md). After 110 and 100.3, the return to 100 was a small step, and kept the date of 100.3: 100 for 80. Each of the last 8 books now keeps its own date, and a repetition gets it back.
