# SO132: an outlier within the spread of a frozen rate hides a depeg

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOutlierOfAFrozenRateHidesNoDepeg` (`internal/feed`)

The rest of SO103: 1 for 0.9 with books of 8 bps. The end of so small an outlier restores only the date of the book, and not the last order. The choice of the quote that stands for the rate now reads that date.
