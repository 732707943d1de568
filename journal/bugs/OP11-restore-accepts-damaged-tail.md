# OP11: `restore` exited with 0 while the newest rounds stayed damaged

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRestoreFailsWhileTheNewestRoundsStayDamaged` (`internal/home/restore`)

Shown by `operator/restore_accepts_damaged_newest_rounds`.

**Cause.** `Open` dropped the damaged tail, and the search for damage ended at the new tip.

**Fix.** The store remembers the last index on disk, including a partial record, and `restore` fails while the tip is below it.

**Cost.** A torn append of a round that no node has stored looks the same, and also gives exit status 1. A file that was cut exactly between
two records shows no damage.
