# OP603: an accepted loss dropped the whole history that a connected member held

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestEmptyMemberStartsAtTheOldestRoundOfItsPeers` (`internal/node`)

**How it showed.** `operator/acceptance_drops_rounds_of_connected_member`: three of four members lost their disks, and the fourth had once started from a checkpoint. The chain continued after round 0.

**Cause.** An empty store never jumped, and the wait for the higher entry timed out.

**Fix.** An empty store [jumps to a peer's oldest round](../catch-up-without-rounds.md) if a quorum lacks round 1, or if a lag proof holds up a restart. That also lets an empty validator join a young network in which every node has a retention (KN6).

**Cost.** None.
