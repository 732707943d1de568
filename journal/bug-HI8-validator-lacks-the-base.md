# HI8: a validator that lacks the base of a restart does not follow it

- **State:** open. A validator whose rounds a restart has dropped, and whose checkpoint or unfilled gap hides the base, stays on the dropped branch until `oracle restore`.
- **Found by:** the tests of history sync (a model)
- **Test:** the expected failure `TestKnownValidatorThatLacksTheBaseOfARestartNeedsARestore` (`internal/node`), which also runs the remedy; `TestRestoreFollowsARestartWhoseBaseIsInAGap` (`internal/home/restore`)

**Cause.** The replica adopts a base only if it or its parent is stored. Gateways and `oracle restore` instead start again at the first round after the restart.

**Effect.** It takes lost disks at a third of the weight while this validator is unreachable. The validator does not vote, and its status names the remedy.

**Why it stays open.** The replica would have to replace its whole chain by a base that it cannot link, which changes the rules of a restart, and needs their review.
