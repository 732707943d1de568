# CO612: one peer with retired keys could stop a validator that was behind its checkpoint

- **State:** fixed
- **Found by:** a model, in [the audit of exits](../verify-before-adopting.md)
- **Test:** `TestRoundOfRetiredKeysThatContradictsTheCheckpointIsDropped` (`internal/protocol/replica`), `TestReplicaCanRefuseAContradictionByRetiredKeys` (`internal/node`)

**How it showed.** Only in the tests. A validator with stored rounds catches up under the committee of its tip, also if its checkpoint shows that committee as retired.
A round of those keys that contradicted the checkpoint passed the replica, and the driver then stopped the node.

**Cause.** Only the driver compared rounds with the checkpoint, after the replica had adopted them.

**Fix.** The replica drops a sync response or a restart's proof in which a retired committee contradicts the checkpoint. Below the checkpoint, it decides no height from votes.

**Cost.** None. A contradiction by the checkpoint's own committee still stops the node, because either the checkpoint is wrong or the chain has forked.
