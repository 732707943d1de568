# OP601: a restored validator whose checkpoint was an orphan did not vote

- **State:** fixed
- **Found by:** an independent tester (a model), on 0.3.0
- **Test:** `TestNeededValidatorVotesBelowItsDroppedCheckpoint`, `TestRestoreFollowsARestartThatHasDroppedTheCheckpoint` (`internal/node`)

**Symptom.** After the remedy of HI8, the validator signed nothing until the chain had reached its checkpoint's height. If the quorum needed it, that never happened.

**Cause.** `isBelowCheckpoint` compared heights without the incarnation.

**Fix.** It takes the checkpoint's height from `Checkpoint.GetHeight`, which now depends on the tip.
