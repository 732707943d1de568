# SO40: one vendor with varying errors unprices busy books

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestVendorWithVaryingErrorsUnpricesNoBusyPair`, `TestPolledVendorWithVaryingErrorsUnpricesNoBusyPair` (`internal/feed`)

A regression of the first [price guard](../price-guard.md). Each new error was a move that the other books had yet to refute. A dissent now contradicts no current book if its vendor has reversed three steps that the book did not follow, or has rejected that book for 10 s. Counting the reversals alone fixed streams, and left 7 of 30 polled rounds unpriced. Counting every reversal excused a healthy vendor after swings of the whole market.
