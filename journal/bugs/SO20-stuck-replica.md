# SO20: a stuck replica counts as live

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestStuckReplicasSetNoPrice` (`internal/feed`)

Two vendors that alternate with a stuck replica set 100 for 90. The cause and the fix are those of SO2.
