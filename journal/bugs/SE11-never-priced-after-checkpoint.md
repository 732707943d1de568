# SE11: a node that started at a checkpoint answers `never_priced`

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNodeFromACheckpointDeniesNothingBeforeIt` (`internal/api`)

`serving/never_priced_after_checkpoint` got 404 for a price that preceded the checkpoint. It is now 410 `pruned`.

Three more answers took missing history for a fact. `unknown_pair` is now `pruned` unless the node has every committee. A stream then accepts any pair, which is the node's half of CL13. Member statistics wholly before the checkpoint are `pruned`, not empty. The index of listings includes the committees that a gateway backfills, so its answers become exact.

Cost: a validator that started at a checkpoint after two handovers answers a misspelled pair with 410.
