# SO102: the last vendor of a rate continues it against wide books

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWideBookOfARateEndsItsContinuation` (`internal/feed`)

In a depeg to 0.9, the right books of the rate were too wide to vote. That counted as an outage, so one wrong vendor continued the rate at 1, and an asset that followed the depeg was certified at 1. A rate is no longer continued beside a book that is too wide, or that has left the last agreement.
