# SO81: a halted book of a rate without a price hides a depeg

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHaltedBookOfARateHidesNoDepeg` (`internal/feed`)

The rest of SO70: 1.00 for 0.90, for one round. The quote that was updated last stood for the rate, and cancellations are updates. It is now the voter that has been constant for longest, or without a voter the quote that moved last.
