# OP4: a backup contained the override

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestBackupOfAnOverrideIsRefused` (`internal/node`), `TestOverrideOfAnotherRoundIsRefused` (`internal/node`)

**How it showed.** `operator/backup_repeats_override`: a history backup that was put back overrode again, at its old round.

**Cause.** The override was an empty file.

**Fix.** It holds the key and the round's hash, and the inode and ctime of a marker, which no copy preserves. A void override is deleted, logged and named in `wait_reason`.

**Rejected.** The hash alone does not help, because the backup ends at that very round. A flag of `oracle node` would stay in a service file.

**Cost.** A `chown` or `chmod` between the command and the start voids the override, and so does an upgrade from 4f00945.
