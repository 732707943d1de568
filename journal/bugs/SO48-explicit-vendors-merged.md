# SO48: two explicit vendors share a vote

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDistinctExplicitVendorsHaveOneVoteEach` (`internal/feed`)

The fix for SO26 merged `binance` and `binance.us`. A domain is now compared only with a default name.
