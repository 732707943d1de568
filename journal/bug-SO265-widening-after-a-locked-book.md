# SO265: a book that widens after a last trade or a lock unprices quiet books

- **State:** open. If one side of a book widens after a last trade, a locked book or the upgrade from 4f00945, books without a later order have no price.
- **Found by:** an independent tester (a model)
- **Test:** expected failure: `TestKnownWideningOfALockedBookUnpricesQuietBooks` (`internal/feed`)

**Cause.** The fix of SO235 compares midpoints whenever the earlier spread is 0, which also stands for an unknown one.

**Why it stays open.** No fix was tried. Undoing SO235 would bring a wrong price back.
