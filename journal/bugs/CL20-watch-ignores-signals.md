# CL20: `oracle watch` ignored signals while its consumer did not read

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWatchEndsOnASignalWhileItsOutputIsBlocked` (`internal/cli`)

**Symptom.** It still ran 10 s after SIGTERM, SIGINT and SIGTERM (`clients/watch_ignores_termination`).

**Cause.** A signal only ended the command's context, which a blocked write ignores.

**Fix.** Every read command abandons a blocked write 1 s after a signal.

**Rejected.** Restoring the default action after the first signal would let a second one interrupt the shutdown of a node or a devnet.

**Cost.** The stalled consumer can find an incomplete last line.
