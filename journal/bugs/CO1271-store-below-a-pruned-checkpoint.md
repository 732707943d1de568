# CO1271: a node whose rounds ended before its checkpoint never caught up once no peer had that round

- **State:** fixed
- **Found by:** a model that tested the core on the real programs
- **Test:** `TestNeededMemberPassesACheckpointThatNoMemberHas` (`internal/node`), `TestFallbackPassesTheCheckpointOnlyAfterThePeerHasLackedItsRound` (`internal/protocol/blocksync`), `TestStorePassesItsCheckpointOnlyIfTheSourceLacksThatRound` (`internal/historysync`)

**Symptom.** A validator returned with stored rounds and a later checkpoint. Every peer had pruned the checkpoint's round, or had started after it. The validator stayed `syncing`, and the chain halted once the quorum needed it.

**Cause.** Every jump ended at the checkpoint, so that the node compares that round. Only an empty store had a way past it.

**Fix.** If a peer answers a fallback request without a round, the next one has no such limit. It follows 8 s later, in which other peers can supply the checkpoint's round. Gateways and `oracle restore` do likewise in a jump over a gap.

**Agreement.** Each handover of the jump, and its round, is compared with the checkpoint's list of committees before anything is stored. So the checkpoint's committee or a successor has certified the round, as for an empty store, and retired keys decide nothing.

**Progress and inclusion.** No voting rule changes. A node that is not below a checkpoint sends the same requests as before.

**Cost.** A faulty peer that denies the checkpoint's round can keep the node from comparing it, if no honest peer supplies it in time. That comparison shows only a false checkpoint, or a fork by the checkpoint's own committee.

**Not covered.** By reading, a gateway below its checkpoint still waits if a restart also lies in between, and no upstream has the hashes. A validator's requests to `peer.gateways` still end at its checkpoint. Both belong to CO313.
