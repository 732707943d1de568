# SO264: the size after a negative one was a new order

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNegativeSizeIsUnknown` (`internal/feed`)

**Symptom.** The sizes 11, -1 and 10 renewed frozen books, which gave 100 for 85.

**Fix.** A negative size is unknown, like `null` (SO234). A source whose sizes are always negative shows orders only by its prices.
