# SE52: a restart cleared a node's fork alarm that was raised on a full disk

- **State:** fixed
- **Found by:** an independent tester (a model). The report and the script were lost, so the bug was inferred from an unfinished fix, and which of SE50 to SE52 it was is a guess.
- **Test:** `TestForkOnAFullDiskSurvivesARestart` (`internal/store`)

**Symptom.** In a new reproduction, a gateway on a full tmpfs saw a fork and was killed. It restarted without the alarm, and with the fix it keeps it.

**Cause.** The fork file was written once, and a failure was only logged. KE15 had fixed that in the Go SDK alone.

**Fix.** A start allocates `fork-reserve`, which a failed write overwrites in place and renames. If that fails too, as it can on a copy-on-write
file system, the write is repeated every 10 s and at the exit.

**Cost.** 16 KiB in the data directory.
