# CL72: a command printed the fork error twice

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCommandsReportAForkOnce` (`internal/cli`)

**Symptom.** After a fork, each reading command printed its error twice.

**Cause.** `runWithClient` joined the error of the read with that of `CompleteForkChecks`, which is the same fork.

**Fix.** A command whose read has failed with a fork completes no checks.
