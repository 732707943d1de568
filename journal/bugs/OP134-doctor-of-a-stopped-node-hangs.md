# OP134: `doctor` of a stopped node printed nothing while syncs hung

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHungCheckDoesNotWithholdTheOtherFindings` (`internal/cli/doctor`)

**How it showed.** `votes/doctor_of_stopped_node_hangs`: with each sync delayed by 50 s, there was no output after 45 s.

**Cause.** The fix of [OP105](OP105-doctor-hangs-on-a-hung-disk.md) bounded only the write probe. Other checks read a stopped node's store, which syncs it.

**Fix.** Every check has a deadline: 20 s, plus twice `--timeout` for each batch of peers or upstreams. The script gets its report after 40 s.

**Cost.** A check that exceeds the deadline on a slow disk is reported as failed.
