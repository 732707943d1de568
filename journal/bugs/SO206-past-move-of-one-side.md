# SO206: a past move of one side of a wide book unprices a pair for good

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPastMoveOfOneSideLeavesQuietBooksPriced` (`internal/feed`)

A regression of SO141, which no release had. A bid that fell by 25 bps did not enter the path, so it looked newer than every later order, also after its vendor had failed. Through a rate it unpriced the converted pairs. The fix is that of SO201.
