# CL27: On a slow disk the commands' checkpoint expired in use

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCommandCompletesASlowCheckpointWriteAfterItsOutput` (`internal/cli`)

**Symptom.** With 1.5 s per sync, no command replaced its checkpoint, and temporary files remained (`clients/slow_disk_expires_checkpoint`).

**Cause.** The first fix of CL2 exited after 1 s, before the rename.

**Fix.** A command prints after at most 1 s, and then completes a write that has the lock. Only the wait for the lock is abandoned, through the new `Client.CloseContext`. The exit status reflects the age at the exit.

**Cost.** A caller that waits for the exit waits for the disk.
