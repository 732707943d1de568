# SO131: a lagging replica unprices quiet books

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLaggingReplicaLeavesQuietBooksPriced` (`internal/feed`)

The cause and the fix are those of SO130. The old price of the replica counted as a new move.
