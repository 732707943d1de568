# SO270: an outdated spread supersedes healthy books

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOutdatedSpreadSupersedesNoHealthyBooks` (`internal/feed`)

**Symptom.** Two books at 99.99/100.01 have an order every 4 s. A third goes once from 98.85/99.98 to 99/99.98, or from 90/100.1 to 90/99.98. The pair then has no price, whatever orders follow.
In the first case, a fourth vendor that is wrong sets 99.485 for 100 (S3). The fix of SO250 caused it.

**Cause.** `wasContained` in `isSupersededBy` combines the current midpoint from `findValue` with the spread of the last recorded move. That book never existed.

**Fix.** That rule applies only to a book that has moved since, whose recorded midpoint and spread belong together.
