# OP71: the documented host move after a crash lost a current log

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestStartAndStopLetACrashedLogWithAnotherModeMove` (`internal/store/wal`)

**How it showed.** `votes/move_after_chown_and_crash_loses_log`: after a `chown` and a crash, a start and a clean stop left `wal/state` at `open`, so every moved log was lost.

**Cause.** A regression of the fix of [KP3](KP3-old-copy-of-the-log.md): a log that might be a copy kept its state until a quorum had confirmed it.

**Fix.** Only a proven copy keeps its state, which is `done` already. The script's `--immediate` stops the node before it has opened the log, and still loses it: the manual now says to wait for the API, and to check the file.

**Cost.** None.
