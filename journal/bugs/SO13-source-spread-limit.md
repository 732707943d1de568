# SO13: the spread limit of one source widens all others

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestMaxSpreadOfASourceAppliesOnlyToItsBooks` (`internal/feed`)

The width limit belonged to the pair: 99.05 for 100. It now belongs to each quote.
