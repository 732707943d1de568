# HI8: a validator whose checkpoint a restart has dropped does not follow that restart

- **State:** fixed. It stayed on the dropped branch until `oracle restore`.
- **Found by:** the tests of history sync (a model)
- **Test:** `TestValidatorWhoseCheckpointARestartHasDroppedFollowsIt` (`internal/node`). `TestRestoreFollowsARestartThatHasDroppedTheCheckpoint` keeps the remedy of the former expected failure

**Cause.** The replica adopts a base only if it or its parent is stored. Otherwise it truncates to an earlier stored round and fetches the others, but never below its checkpoint, because the keys before that may have leaked.
Gateways and `oracle restore` instead start again at the first round after the restart.

**Effect.** It takes lost disks at a third of the weight while this validator is unreachable. The validator does not vote, and its status names the remedy.

**Fix.** The validator [stores the base without a link](../unlinked-rounds.md).
