# OP140: old backups that were copied onto standby homes forked the chain

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOnlyAnUndeclaredCopyIsAPossibleBackup` (`internal/store/wal`)

**How it showed.** `legacy_backup_over_standby_home_forks`: three of four members restored clean backups of 4f00945 with `cp -a` onto homes that had never run. The fourth was stopped. After 20 s they replaced served rounds.

**Cause.** Such a home has both slots but no watermark, so the watermark is the only new file. The fix of [OP135](OP135-upgrade-after-a-late-first-round.md) ignored its birth time, and its test required that these files count as an original.

**Fix.** The latest birth time of the watermark and both slots counts. That test case now requires a possible backup.

**Cost.** The halt of OP135 is open again.
