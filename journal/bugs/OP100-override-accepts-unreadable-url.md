# OP100: the override accepted a node that could not read its newest rounds

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOverrideIsRefusedWhileAURLCannotReadItsNewestRounds` (`internal/node`), `TestRoundThatContradictsAFormerlyUnreadableOneIsAFork` (`internal/store`)

**How it showed.** `operator/override_accepts_unreadable_url`: a quorum lost its disks, and the only node with rounds 5 and 6 had started during a transient EIO.
The override after round 4 accepted its URL. The node then overwrote those rounds with the new branch, and raised no alarm.

**Cause.** The status did not show the hidden rounds, and an append replaced them without another read.

**Fix.** The status has `has_unreadable_rounds`, which refuses the override and fails `doctor`. An append first reads the hidden round of its height, and saves a fork if they contradict each other.

**Cost.** One optional field in `/v1/status`. The operator must restart that node on a working disk, or leave its URL out.
