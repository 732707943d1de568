# SO265: a book that widens after a last trade or a lock unprices quiet books

- **State:** fixed. A book that only widens has not moved.
- **Found by:** an independent tester (a model)
- **Test:** `TestWideningOfALockedBookLeavesQuietBooksPriced`

**Cause.** The fix of SO235 compares midpoints whenever the earlier spread is 0, which also stands for an unknown one.

**Why it stays open.** No fix was tried. Undoing SO235 would bring a wrong price back.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
