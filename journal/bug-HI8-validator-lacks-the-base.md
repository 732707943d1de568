# HI8: a validator whose checkpoint a restart has dropped does not follow that restart

- **State:** open. It stays on the dropped branch until `oracle restore`.
- **Found by:** the tests of history sync (a model)
- **Test:** the expected failure `TestKnownValidatorWhoseCheckpointARestartHasDroppedNeedsARestore` (`internal/node`), which also runs the remedy

**Cause.** The replica adopts a base only if it or its parent is stored. Otherwise it truncates to an earlier stored round and fetches the others, but never below its checkpoint, because the keys before that may have leaked.
Gateways and `oracle restore` instead start again at the first round after the restart.

**Effect.** It takes lost disks at a third of the weight while this validator is unreachable. The validator does not vote, and its status names the remedy.

**Why it stays open.** The replica would have to replace its whole chain by a base that it cannot link, which changes the rules of a restart, and needs their review.
