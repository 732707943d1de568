# SO139: a rate ends with the failure of its wide book

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRateContinuesAfterTheFailureOfItsWideBook` (`internal/feed`)

A regression of SO107, which no release had. The bounds were added to the margin, which then exceeded the 40 bps of a continuation. They are now a field of their own, also in format 2 of `quotes.bin`.
