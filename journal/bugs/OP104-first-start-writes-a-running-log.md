# OP104: a first start rewrote the log of a running node of 4f00945

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLogOfARunningNodeInTheDefaultDirectoryIsNotOpened` (`internal/home`)

**How it showed.** `operator/second_start_writes_running_log`: with a new `storage.data_directory`, the new binary made 257 writes to the old node's open log before it exited on the busy port. No lost vote was shown.

**Cause.** The fix of [OP82](OP82-opened-store-before-the-launch.md) opened the log in `data/` at a key's first start, without that directory's lock. 4f00945 records no start.

**Fix.** A locked `data/` is left alone. The script counts no write.

**Cost.** None.
