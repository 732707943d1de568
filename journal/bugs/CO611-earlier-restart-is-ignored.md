# CO611: after rollbacks to different snapshots, an intact validator stayed on a dropped branch

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestIntactMemberFollowsAnEarlierRestartToTheBaseOfALaterOne` (`internal/protocol/replica`)

**How it showed.** `core/earlier_restart_is_ignored`: a quorum rolled back three times, and ended on a branch that the fourth member had never seen. That member did not catch up in 75 s.

**Cause.** The node ignored every decision below the highest one that it had verified. It needed an earlier one to find where its chain leaves the surviving branch.

**Fix.** A decision is ignored only if the proven restart has dropped it: its number lies between the incarnation of the proven base and that restart, and it has another base.

**Cost.** None.
