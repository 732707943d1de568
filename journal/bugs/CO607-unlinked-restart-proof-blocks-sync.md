# CO607: one proof of a restart stopped a member's catch-up, and the quorum halted

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestProofOfARestartWithAnUnlinkedBaseStopsNoCatchUp` (`internal/protocol/replica`)

**How it showed.** `core/unlinked_restart_proof_blocks_sync`: a faulty member alone held the decision of a restart, and showed it to a member that lacked the base. The honest quorum published nothing in 100 s.

**Cause.** A verified decision made the node ignore the rounds of every peer in a lower incarnation, which were all honest ones.

**Fix.** Such a peer stays a source up to the height of the proven base. The proven restart is also forgotten once no connected peer claims it, because every disk with its base may be lost.
Expiry alone passes the script, but not a faulty member that stays connected. The test has both.

**Cost.** After rollbacks, a node can fetch rounds of a dropped branch up to that height, and truncate them again, until that peer has learned of the restart.
