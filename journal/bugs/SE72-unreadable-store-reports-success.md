# SE72: offline commands report success while round files are unreadable

- **State:** fixed
- **Found by:** an independent tester (a model). Its script was lost, and the case was written again.
- **Test:** `TestLatestHeaderIsAnErrorWhileTheNewestRoundsAreUnreadable`, `TestRestoreReadsBackTheRoundsThatItHasFetched`, `TestRestoreFailsIfARepairedRoundCannotBeReadBack` (`internal/home/restore`), `TestLatestHeaderBeforeUnreadableRoundsIsAnError` (`internal/store`)

**How it showed.** On real processes, strace gave EIO for reads of a stopped validator's two round files, which held rounds 1 to 3 and 4 to 6.

| Unreadable | Before | After |
|---|---|---|
| Both | The preview of `override-lost-votes` prints round 0, and `restore` exits with 0 | Both fail, and say to repair the disk |
| The newer | The preview prints round 3, `doctor` and `feed check` report no read error, and `restore` exits with 0 | All four report the failure |
| The older | `restore` repeats its repair until it is killed after 20 s | It exits with 1 |

**Cause.** Since 8d204fb the store opens despite read errors, and only the override itself asked whether rounds were hidden. `restore` took a write for a repair.

**Fix.** A read error after the newest readable round fails every command that reports or uses that round. `restore` reads the store again after it has added rounds, and repairs each run once.

**Cost.** A `restore` that adds rounds reads the whole store twice.
