# OP123: an upgrade before the first round counted as an old backup

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLegacyLogWithoutAStoredRoundIsNoPossibleBackup` (`internal/node`)

**How it showed.** `votes/upgrade_before_first_round_waits`: members that had first started on 4f00945 after the genesis time upgraded in place, and waited without a timeout for a stopped member.

**Cause.** A regression of the fix of [OP81](OP81-live-backup-from-before-the-upgrade.md), which compared the log's birth time with the time of round 0.

**Fix.** Without a stored round, such a log keeps the timeout. The manual allows the declaration for any log that is its key's newest.

**Cost.** A backup of an earlier release from before the first stored round keeps the timeout too.
