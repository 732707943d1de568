# CO609: old disks forked the chain, because they never dialed their saved addresses (also OP609)

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestConnectedNodeDialsTheFormerPeersThatItNeeds` (`internal/p2p`)

**How it showed.** `core/saved_addresses_are_not_dialed` and `operator/rollback_ignores_saved_addresses`: retired members started together from snapshots, found each other, and restarted their committee.

**Cause.** A saved address outside the mesh was dialed only by an isolated node, and only peers of the mesh could delay a restart.

**Fix.** In [the discovery](../discovery.md), a fenced node dials every saved address, and every node dials the members of the last 14 days. A lag proof counts from any peer.

**Cost.** One connection attempt a second for each such address that is down.
