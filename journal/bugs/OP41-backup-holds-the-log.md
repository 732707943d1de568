# OP41: the documented backup held the vote log of a renamed data directory

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOldLogsDoNotVoteBelowTheCheckpoint` (`internal/protocol/replica`), `TestMemberVotesOnlyAboveItsCheckpoint` (`internal/protocol/recovery`), `TestOverrideBeforeTheCheckpointIsRefused` (`internal/node`), `TestHomeBackupStartsAValidatorWithAPolicyAndSeeds` (`test/operations`)

**How it showed.** `recovery/backup_holds_renamed_data_directory`: restored validators certified a second round below their renewed checkpoints, and exited.

**Cause.** The command excluded only `./data`, and only the override compared the stored rounds with the checkpoint.

**Fix.** The command excludes the log at any depth. Backups made with the earlier command must be replaced.
A member also counts its votes as lost up to its checkpoint's height, which is decided. The script embeds the earlier command, so it tests this rule.
Old logs without a later checkpoint are [KP3](KP3-old-copy-of-the-log.md).

**What failed.** Four mutants of the rule survived at first, because only a test of another package covered it. A later review found that no test checked the node passing the height on.

**Cost.** None: a member below its checkpoint has to fetch those rounds before it can serve, and `wait_reason` says so.
