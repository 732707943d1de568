# OP612: old disks forked the chain if the committees since then exceeded one response

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestHandoversOfAJumpSpanSeveralResponses` (`internal/protocol/blocksync`)

**How it showed.** `operator/rollback_forks_after_many_handovers`: 15 committees of 4,000 pairs followed the snapshots, and the only witness had started from a checkpoint.

**Cause.** The jump ended at the first handover that did not fit, and the witness had only the header of that round.

**Fix.** The lag proof stops the restart. The handovers of a jump then [span several responses](../catch-up-without-rounds.md), so the old members retire.

**Cost.** The verified committees stay in memory until the jump.
