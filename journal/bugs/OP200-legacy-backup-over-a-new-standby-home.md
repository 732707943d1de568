# OP200: old backups that were copied onto new standby homes forked the chain

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLegacyLogOverAnUnusedLogIsAPossibleBackup` (`internal/store/wal`)

**How it showed.** `legacy_backup_over_new_standby_forks`: as [OP140](OP140-legacy-backup-over-a-standby-home.md), but the current `oracle init` had created the standby homes. The three members forked the chain.

**Cause.** A backup of 4f00945 has no identity file, so the standby's own remained. `cp -a` overwrote the slots and the watermark in place, so no inode or birth time changed.

**Fix.** The identity file also holds the log's ID. A log with another ID is a possible backup. The tester's script passes: the three members wait for the fourth.

**Cost.** The identity file grows by 8 bytes. One without them still opens, and lacks this check. A real move from 4f00945 onto such a home now waits like any other move.
