# SO273: negative sizes make an error a proven order

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNegativeSizesProveNoOrder` (`internal/feed`)

**Symptom.** 100.1 for 85 (S4), from two polled vendors whose sizes are always -1. The fix of SO264 caused it.

**Cause.** Negative sizes now leave `Book.Sizes` zero, for which `recordNewOrder` sets no `provenAt`. Such sources lost the fix of SO236, and joined the sources without sizes of SO73.

**Fix.** An order with a negative size is unproven too.
