# SE18: a node that is catching up says that a retired committee is active

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSyncingNodeDeniesNothing` (`internal/api`)

In `serving/syncing_node_denies_handovers`, the empty list was returned before the test for recovery. That test now comes first. A nonempty list is true as far as it goes, and its next page is `syncing`.
