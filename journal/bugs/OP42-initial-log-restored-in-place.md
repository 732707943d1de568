# OP42: the unused log of `init` passed as intact when copied back in place

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestInitialLogThatReappearsAfterTheFirstStartIsLost` (`internal/home`)

**How it showed.** `recovery/initial_log_restored_in_place`: every validator lost its rounds, got back a home from before its first start with `cp -aT`, and the chain forked.

**Cause.** `cp` kept the marker's inode, so the log did not count as copied.

**Fix.** That of [OP30](OP30-hidden-initial-log.md): the copy leaves `admin/started-KEY` in place, so the unused log is lost.

**Cost.** None.
