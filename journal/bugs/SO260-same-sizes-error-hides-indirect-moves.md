# SO260: an error with the same sizes still hid three kinds of move

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestErrorWithTheSameSizesHidesNoIndirectMove` (`internal/feed`)

**Symptom.** 100.1 for 85, after one error of each frozen vendor, if the fall was backdated, had no rate, or followed a common step.

**Cause and fix.** The fix of SO236 omitted three rules, which now also use the last proven order. The test's third case passes without the fix; only the tester's script showed it.
