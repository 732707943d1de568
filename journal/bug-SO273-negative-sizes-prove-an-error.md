# SO273: negative sizes make an error a proven order

- **State:** open. Two frozen books whose sizes are always negative outvote a fall after one error of 10 bps each.
- **Found by:** an independent tester (a model)
- **Test:** expected failure: `TestKnownNegativeSizesProveAnError` (`internal/feed`)

**Symptom.** 100.1 for 85 (S4), from two polled vendors whose sizes are always -1. The fix of SO264 caused it.

**Cause.** Negative sizes now leave `Book.Sizes` zero, for which `recordNewOrder` sets no `provenAt`. Such sources lost the fix of SO236, and joined the sources without sizes of SO73.
