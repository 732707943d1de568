# SO43: a wide book that fails restores frozen books

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWideBookThatFailsAfterManyMovesRestoresNoFrozenBooks`, `TestWideBookThatFailsAfterAGapRestoresNoFrozenBooks` (`internal/feed`)

A regression of the first [price guard](../price-guard.md). The only book that had shown a fall widened, and its path was lost by eviction or by a reconnection: 100 for 80. The first fix covered only eviction. A gap now keeps the path, and marks its end.
