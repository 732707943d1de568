# KP18: after a failed sync, a restart could take unsynced data for durable

- **State:** fixed
- **Found by:** an earlier review (a model)
- **Test:** `TestOpenRewritesTheNewestRounds` (`internal/store`), `TestRewriteMakesTheCleanPagesOfAFailedSyncDurable` (`internal/store/disk`), `TestOpenRewritesTheSlots` (`internal/store/wal`)

**Cause.** A failed sync leaves clean pages that the disk lacks. A start evicted them, which is advisory on Linux, and does nothing on ZFS
or elsewhere.

**Fix.** `disk.RewriteTail` writes the readable blocks over themselves and syncs them. The store does that for the last 64 MiB of rounds,
under its lock, and the log for its slots. The earlier objection, that this overwrites synced records, does not hold: a torn write of
identical bytes changes nothing. It does not use `WriteSynced`, which erases its data after a failure.

The tests use a model of the page cache and the file's modification time. No failing device and no ZFS was tested.

**Cost.** Opening a store of 9,000 rounds of 400 pairs takes 0.16 to 0.42 s instead of under 5 ms (5 runs, 32 cores at a load of 40). A full
copy-on-write file system prevents a start.
