# OP70: a live copy that was restored over the existing home was not lost

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOldCopyThatIsRestoredOverTheLogIsLost`, `TestMoveOverAnEarlierCopyKeepsTheLog` (`internal/store/wal`)

**How it showed.** `votes/in_place_restore_of_live_copy_forks`: copies of running homes were put back with `cp -a` or `rsync -a --delete`, and the chain forked.

**Cause.** The fix of [KP3](KP3-old-copy-of-the-log.md) recognized a copy only by a new marker file. `cp` keeps the marker's inode, and `rsync` skips it. Both overwrite the mirror.

**Fix.** `rsync` replaces the watermark, so the identity file records its birth time. `cp` deletes nothing, so each reset of the log renames an empty file after the log's generation, and a later name proves an old log.
Both variants of the script now wait with lost votes. A restore that keeps the inodes and also deletes, such as `rsync --inplace --delete`, equals a snapshot, which stays open as KP3.

**Rejected.** Renewing the marker at each start and stop misses a copy from the same run as a kill.

**Cost.** One unsynced rename per round. A reset took 455 to 553 µs with it, and 442 to 527 µs without, in three alternating runs on a loaded machine.
