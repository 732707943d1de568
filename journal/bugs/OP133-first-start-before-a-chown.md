# OP133: a first start before a `chown` discarded the initial log

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnreadableLockOfTheDefaultDirectoryFailsTheStartAndKeepsTheLog` (`internal/home`)

**How it showed.** `votes/first_start_before_chown_loses_log`: with another `storage.data_directory`, and `data/` or its lock file owned by root, every member started with a lost log. No round followed, even after `chown -R`.

**Cause.** A regression of the fix of [OP104](OP104-first-start-writes-a-running-log.md), which took any error for a held lock and left the initial log behind.

**Fix.** Only a held lock skips `data/`. Any other error fails the start and names the file.

**Cost.** A first start fails until the lock file in `data/` is readable.
