# OP62: `doctor` called a validator that waited for its checkpoint's round `not running`

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestValidatorThatWaitsForItsCheckpointIsNotCalledStopped` (`internal/cli/doctor`)

**How it showed.** `operator/doctor_calls_bootstrap_not_running`: after the loss of all disks, the manual's table led back to the step that the operators had just taken.

**Cause.** An empty validator opens only its peer port until it has the checkpoint's round.

**Fix.** If only that port is in use, the store is empty and a checkpoint is configured, `doctor` names the checkpoint's height, which leads to `oracle restore`. There is no cost.
