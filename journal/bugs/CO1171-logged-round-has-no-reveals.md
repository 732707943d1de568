# CO1171: a round from the signers' logs had its reveals on no running node

- **State:** fixed
- **Found by:** [a review](../review-failover-and-clocks.md) (a model), on real processes
- **Test:** `TestNextActiveNodeGetsTheRevealsOfTheLoggedRound`, `TestNextActiveNodeRejectsAlteredRevealsOfTheLoggedRound` (`internal/node`)

**Symptom.** All four members had a standby, and messages took 150 ms. The four active nodes were killed just after a publication.
The standbys served that round, but `/v1/rounds/N/reveals` was 404 on all four, so the round could not be audited. That happened in 4 of 8 such failures. With one killed node, every running node had the reveals in 4 of 4 failures.

**Cause.** The fix of [CO1103](CO1103-standby-is-behind-the-log.md) put the round into the signer's log without its transcript, and relied on the other voters. Here every voter has failed.

**Fix.** The round's record also holds its transcript. The next active node verifies that against the stored header, and stores it, also if it has fetched the round from a peer that had none.
In the reviewer's script, the standbys were one round behind in all 4 failures, and each then served the reveals.

**Option.** Keeping the frozen set for one more round would change the log of every node, and a decided block can differ from that set.

**Cost.** A separate signer writes the reveals of each round twice. The second write follows the publication. Each reveal is a field of the record, so those that the node has preloaded do not cross the network again.
For 120 members, `BenchmarkRequest` gives 0.9 to 1.2 ms for such a write at 400 pairs, and 4.5 to 6.4 ms at 4,000. The protocol loop waits for it. Its effect on the price age was not measured.
