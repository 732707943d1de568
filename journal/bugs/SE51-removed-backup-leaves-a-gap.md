# SE51: the documented removal of a backup left its gap

- **State:** fixed
- **Found by:** an independent tester (a model). The report and the script were lost, so the bug was inferred from an unfinished fix, and which of SE50 to SE52 it was is a guess.
- **Test:** `TestRemovalOfABackupWithItsMarkerEndsTheGap` (`internal/store`)

**Cause.** If no node has the rounds between a backup and the checkpoint, the manual said to remove the round files again. A backup of a node that
itself started at a checkpoint also has a marker, which stayed, so the gap still counted as damage.

**Fix.** The manual names the marker. The code is unchanged, because a marker without rounds also stands for a lost round file, which must be repaired.
So the test checks the new procedure and passes on the old code too. It was not run on real processes.
