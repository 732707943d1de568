# SO79: one earlier outlier of the right vendor lets halted books win

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestEarlierOutlierOfTheRightVendorLetsNoHaltedBooksWin` (`internal/feed`)

100 for 80, for one round. A book that was just updated, even by a cancellation, took any reverted move of half the size for a refutation of the present one. That exception is deleted: the rules of SO40 and SO77 cover a flapping vendor. Bounding "just updated" by the last order was rejected, because two polls of a busy book often show none.
