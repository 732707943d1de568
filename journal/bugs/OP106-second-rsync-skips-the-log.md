# OP106: a second rsync after the stop skipped the vote log

- **State:** fixed
- **Found by:** an independent tester (a model) as a lead, and reproduced by a second tester and a developer (models)
- **Test:** `TestCloseChangesTheModificationSecondOfEveryLogFile` (`internal/store/wal`)

**How it showed.** On real processes with a period of 200 ms, four homes were copied with `rsync -a --delete`, stopped cleanly 0.2 s later, and copied again.
`wal/state` read `done`, but the slots and the watermark were those of the first pass. The network halted with lost votes in 3 of 3 runs. The manual copies only after the stop.

**Cause.** The log's files have fixed sizes, and rsync compares modification times in whole seconds.

**Fix.** A clean stop sets those times one second ahead.

**Cost.** None.
