# SO231: a canceled bid renews a locked book

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCancellationRenewsNoLockedBook` (`internal/feed`)

A regression of SO205: 99.995 for 85. That fix raised the ask of a locked book to the next floating-point number, so the exact ask after a canceled bid was a new order. The prices are now unchanged, and `Book.IsLocked` tells such a book from a last trade.
