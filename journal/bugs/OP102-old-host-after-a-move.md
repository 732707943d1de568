# OP102: the home that a host move leaves behind counts as intact

- **State:** fixed. The home on the old host is an old log, which is fenced like any other.
- **Found by:** an independent tester (a model)
- **Test:** `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` (`test`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `operator/moved_original_forks_at_once`: three of four members moved as documented, lost the new hosts, and started the old ones while the fourth was paused for 6 s. Homes that had never run forked too.

**Cause.** Only the copy shows a move, and the manual did not say what to do with the original.

**Fix.** The procedure ends with the deletion of `data/wal/` on the old host. With that step, the script's members find their votes lost, and nothing forks.

**Why the rest cannot be fixed.** A copy changes nothing on the old host, so its next start equals one after a plain stop, which must resume within one period.

**Cost.** One more step in a move.
