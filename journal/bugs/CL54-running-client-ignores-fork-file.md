# CL54: A running client ignored the fork file of another process

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead
- **Test:** `TestRunningClientTakesOverTheForkFileOfAnotherProcess` (`client`)

**Symptom.** On real processes, `oracle watch` continued after `oracle price` had proved a fork with the same checkpoint file. With the fix it exits with status 1.

**Cause.** Only `client.New` read `FILE.fork`.

**Fix.** A client also reads it before it requests or verifies a round, at most once a second. TypeScript has no files.

**Cost.** One failed `open` a second. On a slow disk, a read waits up to 50 ms for it, and the alarm then reaches the next read.
