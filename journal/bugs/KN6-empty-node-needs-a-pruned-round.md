# KN6: an empty node could not start if every peer had pruned round 1, or the round of its checkpoint

- **State:** fixed
- **Found by:** a review of the known limits (a model)
- **Test:** `TestEmptyStoreStartsAfterACheckpointThatEverySourceHasPruned` (`internal/historysync`), `TestEmptyMemberStartsAtTheOldestRoundOfItsPeers` (`internal/node`)

**How it showed.** Every node had a retention. A validator with an empty disk needed `oracle restore`, or a checkpoint that was newer than the retention.

**Cause.** The first stored round had to be round 1, the checkpoint's round or its child.

**Fix.** A validator without a checkpoint [jumps to a peer's oldest round](../catch-up-without-rounds.md). With a checkpoint, a validator or gateway does so after 3 s, through the handovers from the checkpoint's committee, which it compares with those of its other sources. Rounds that every node has pruned stay deleted, as the setting says.

**Cost.** Such a start has no proof that the first round descends from the checkpoint. It rests on the certificates of the checkpoint's committee and its successors.
