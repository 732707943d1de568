# SO9a: max_unchanged has a hidden minimum

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestMaxUnchangedBelowAPeriodApplies` (`internal/feed`)

The limit was raised to 1.6 periods. That now applies only to the defaults.
