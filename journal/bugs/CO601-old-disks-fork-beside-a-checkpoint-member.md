# CO601: old disks forked the chain beside a connected member that knew of the handover (also OP607)

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestProvenHandoverEndsAllRestartsOfItsCommittee` (`internal/protocol/replica`)

**How it showed.** `core/checkpoint_member_cannot_prevent_fork` and `operator/rollback_forks_beside_connected_member`: three members started from snapshots under 128 rounds old. The fourth had started from a checkpoint since the handover. Both committees published.

**Cause.** The fourth lacked the round after the snapshots, a jump needed 128 rounds, and the wait for it ended after one stall timeout. Nobody asked it for the handover, which it held.

**Fix.** In [the discovery](../discovery.md), a lag proof needs no ancestry. One with a handover ends all restarts of that committee, and allows a jump of any length.

**Cost.** That of [the discovery](../discovery.md).
