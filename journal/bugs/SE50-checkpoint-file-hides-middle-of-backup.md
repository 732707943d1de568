# SE50: a checkpoint's round file hid rounds in the middle of a backup

- **State:** fixed
- **Found by:** an independent tester (a model). The report and the script were lost, so the bug was inferred from an unfinished fix, and which of SE50 to SE52 it was is a guess.
- **Test:** `TestFileOfACheckpointHidesNoRoundBeforeALaterFileOfABackup` (`internal/store`)

**Symptom.** A gateway started at a checkpoint, and then got the round files of a backup with a later change of the pairs. In a new reproduction on real processes, 15 intact rounds were unreadable, and none is with the fix.

**Cause.** The fix of SE41 adopted hidden rounds only after the newest one, and here a later file of the backup holds that.

**Fix.** A start also adopts the hidden rounds after each file that ends before the next begins, if a hash links them.

**Cost.** That of SE41, and one `stat` for each round file at a start.
