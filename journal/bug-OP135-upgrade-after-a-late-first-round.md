# OP135: an upgrade after the first round of a late launch counted as an old backup

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOnlyAnUndeclaredCopyIsAPossibleBackup` (`internal/store/wal`)

**How it showed.** `votes/upgrade_after_first_late_round_waits`: three members upgraded in place from 4f00945 after one round, and waited without a timeout for the fourth.

**Cause.** The fix of [OP81](bug-OP81-live-backup-from-before-the-upgrade.md) compared the watermark's birth time with the newest round's sample time. 4f00945 creates that file at the first start, which can follow that time.

**Fix.** The comparison uses the later birth time of the two slots, which `oracle init` creates. A tolerance of one period was rejected: a backup taken within it would count as an original.

**Cost.** None. A home that was itself created or copied after its newest round's sample time still needs every member, or the declaration.
