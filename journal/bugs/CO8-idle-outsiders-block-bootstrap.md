# CO8: idle outsider connections keep a validator from starting from its checkpoint

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestIdleNonMembersDoNotDelayTheBootstrap` (`internal/node`)

**Symptom.** In `core/idle_outsiders_block_checkpoint_start`, 250 silent connections delayed the start by minutes.

**Cause.** The node asked one uniformly random peer for the checkpoint's round, and waited 5 s for it.

**Fix.** Every 200 ms it asks 2 peers of the mesh and, separately, 16 outsiders, those that have waited longest first, and takes the first response that
verifies. Outsiders must still be asked, because a node with a lost home does not know the members that dial it. The mesh of this phase now includes every
key with a saved address. The request is a probe, so a response has one round instead of up to 1 MiB.

**Cost.** A few redundant responses of one round and its committees.
