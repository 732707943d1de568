# SE27: a node that is catching up answers a range by time with an unrelated round

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSyncingNodeDeniesNothing` (`internal/api`)

`syncing_node_misanswers_time_range` got round 4 for the times of rounds 12 to 14. The search clamps to the tip, and only `not_published` was turned into `syncing`. A range whose `from_ms` follows the newest stored round is now `syncing` until the node has caught up.
