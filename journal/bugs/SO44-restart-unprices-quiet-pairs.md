# SO44: a clean restart unprices quiet pairs while a source is down

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOnlyACrashMakesQuietBooksAwaitAnOrder`, `TestQuietPairsStayPricedAcrossACleanRestart` (`internal/feed`)

A regression of the first [price guard](../price-guard.md). The fix of KE1 treated every start as a crash. The last save of a clean stop is now marked, and a start clears that mark on disk.
