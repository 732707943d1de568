# OP27: the override accepted a store that ended before the home's checkpoint

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOverrideBeforeTheCheckpointIsRefused` (`internal/node`)

**How it showed.** `operator/override_ignores_checkpoint`: the validators certified a second round, and then exited because it contradicted the checkpoint.

**Cause.** The override never read the checkpoint.

**Fix.** The command refuses, and so does the start, whose `--checkpoint` may name another file.

**Cost.** None.
