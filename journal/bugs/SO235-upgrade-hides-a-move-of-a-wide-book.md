# SO235: an upgrade hides the next move of a wide book

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPathOfVersion1HidesNoMoveOfAWideBook` (`internal/feed/liveness`)

100 for 99.1. The moves of format 1 have no spread, so `findMoveSince` compared the sides of a wide book with its old midpoint. Without an earlier spread, it now also compares the midpoints. Giving those moves the last saved spread was rejected: it would hide a book that was narrow in a fall and then widened.
