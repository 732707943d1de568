# OP72: an unreadable mirror prevented every start

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnreadableMirrorLosesTheLogOnlyWhileTheErrorLasts` (`internal/home`)

**How it showed.** `votes/unreadable_mirror_prevents_start`: the validator exited on EIO from `admin/started-KEY/wal`.

**Cause.** The fix of [CO51](CO51-hidden-log-counts-as-intact.md) repeated the mistake of [SE10](SE10-unreadable-watermark.md).

**Fix.** The log counts as unreadable: the node starts with lost votes, and keeps the files until it signs. Ignoring the error was rejected, because the mirror may hold the proof of an old log.

**Cost.** The member sits out the round in progress.
