# OP41: the documented backup held the vote log of a renamed data directory

- **State:** partly fixed. A quorum that is restored from backups with `wal/` still votes below its checkpoints, and forks the chain.
- **Found by:** an independent tester (a model)
- **Test:** none of its own. `TestKnownOldLogsOnAQuorumForkWhileTheIntactMemberIsStopped` (`internal/protocol/replica`) shows the fork of old logs, without a checkpoint

**How it showed.** `recovery/backup_holds_renamed_data_directory`: restored validators certified a second round below their renewed checkpoints, and exited.

**Cause.** The command excluded only `./data`, and only the override compared the stored rounds with the checkpoint.

**Fix.** The command excludes the log at any depth. Backups made with the earlier command must be replaced.

**What failed.** A rule that counts votes as lost up to the checkpoint's height passed the script, but was not ready for the code freeze:
four of its mutants survived, and a run of `test/operations` failed. What remains is a case of [KP3](bug-KP3-old-copy-of-the-log.md).
The script embeds the earlier command, so the fix does not affect it.

**Cost.** None.
