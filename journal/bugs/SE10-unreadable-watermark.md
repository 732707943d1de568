# SE10: a read error on the watermark prevented every start

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnreadableWatermarkLosesTheLogOnlyWhileTheErrorLasts` (`internal/store/wal`)

**How it showed.** `serving/unreadable_watermark_prevents_start`: the node exited with an I/O error.

**Cause.** Only a missing watermark was tolerated.

**Fix.** The node starts with lost votes, and keeps the files as in [SE25](SE25-transient-error-discards-log.md).

**Cost.** None.
