# SO210: a move between polls beside one wrong vendor disables the bound

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestMoveBetweenPollsBesideAWrongVendorIsNoDispersion` (`internal/feed`)

The rest of SO124, whose fix required that all vendors had agreed at the oldest poll. The two rejections of SO200 must now also hold at the earlier observation of each two quotes.
