# SE41: a checkpoint's round file hides the newer rounds of a backup

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFileOfACheckpointHidesNoLaterRoundOfABackup` (`internal/store`)

In `checkpoint_segment_hides_newer_backup`, a file of rounds 6 to 9 hid rounds 10 to 24 of a copied file that starts at 1. A start now appends such rounds, if they link to the newest by hash. The override and `doctor` see them too.

Letting every read fall back to an earlier file was rejected, because it could serve a round of a dropped branch. Cost: the adopted rounds are on the disk twice.
