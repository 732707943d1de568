# SO103: an outlier of a frozen rate hides a depeg

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOutlierOfAFrozenRateHidesNoDepeg` (`internal/feed`)

A rate without any voter was represented by the quote that had moved last, and the end of an outlier was such a move. The converted books then agreed with two frozen ones: 1 for 0.9. A move now counts no later than the last order of its quote, which the end of an outlier restores.
