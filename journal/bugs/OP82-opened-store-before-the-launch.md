# OP82: a command that opened the store before the launch defeated the fix of CO9

- **State:** fixed. The unused log of every release follows `storage.data_directory`.
- **Found by:** an independent tester (a model)
- **Test:** `TestInitialLogOfTheFirstReleasesIsIntactAfterTheLaunchTime` (`internal/home`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `recovery/data_directory_before_launch_halts`: two of four members ran `override-lost-votes` without a confirmation, and then set `storage.data_directory`. The launch halted with lost votes.

**Cause.** The unused log moved only if `data/` held nothing else.

**Fix.** It also moves at the key's first start if the configured directory has no log. The script passes.
The remains of an interrupted move count as no log (`TestInterruptedMoveOfTheInitialLogIsRepeated`).

**Why the rest stays.** An earlier release left its unused log in `data/` while the member voted with another, so that log proves nothing.

**Cost.** None.
