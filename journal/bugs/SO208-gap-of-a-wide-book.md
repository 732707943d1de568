# SO208: a gap of a wide book unprices quiet books

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestGapOfABookThatStaysWideLeavesQuietBooksPriced` (`internal/feed`)

After a restart or a missing bid, a book that was too wide to vote counted as one that had widened to hide a move. It no longer does if its spread was the same at the other book's last order.
