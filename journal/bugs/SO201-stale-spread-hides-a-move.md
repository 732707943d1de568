# SO201: an earlier change of spread hides a move

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestChangeOfSpreadHidesNoLaterMove`, `TestEarlierSpreadOfARateCancelsNoFall` (`internal/feed`)

100 for 90, 97 or 98.1 beside two frozen books. The path of a quote had only the moves of its midpoint, so the rules of SO43, SO62 and SO144 compared a book with a spread that it no longer had. The path now also has each move of the bid or the ask. SO232 and SO237 were regressions of this fix.
