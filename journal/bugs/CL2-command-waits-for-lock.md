# CL2: A command printed a stale price as fresh after its checkpoint write

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCommandsCheckTheAgeAfterABoundedCheckpointWrite` (`internal/cli`)

**Symptom.** While a paused process held `FILE.lock`, `oracle price` printed after 10 s, with `"stale": false` and status 0 at an age of 27 s against a limit of 19 s (`clients/command_waits_for_checkpoint_lock`).

**Cause.** The age was checked before `Close`, and the output came after it.

**Fix.** The output waits at most 1 s for the write (measured: 1,017 ms). `price`, `rate` and `average` check the age again before the output and before the exit.

**What failed.** The first fix exited after that second, which caused CL27.
