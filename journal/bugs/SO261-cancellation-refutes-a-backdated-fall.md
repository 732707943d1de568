# SO261: a cancellation revived a discarded order

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCancellationInAStoppedBookRefutesNoBackdatedFall` (`internal/feed`)

**Symptom.** 100 for 85 after a backdated fall, an outlier, a return to the stopped book, and one cancellation.

**Cause and fix.** The fix of SO239 tested only whether the last update was a repetition. It now also tests whether a return has discarded the last order.
