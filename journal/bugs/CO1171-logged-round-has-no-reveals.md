# CO1171: a round from the signers' logs has its reveals on no running node

- **State:** open
- **Found by:** [a review](../review-failover-and-clocks.md) (a model), on real processes
- **Test:** expected failure: `TestKnownNextActiveNodeLacksTheRevealsOfTheLoggedRound` (`internal/node`)

**Symptom.** All four members had a standby, and messages took 150 ms. The four active nodes were killed just after a publication.
The standbys served that round, but `/v1/rounds/N/reveals` was 404 on all four, so the round could not be audited. That happened in 4 of 8 such failures. With one killed node, every running node had the reveals in 4 of 4 failures.

**Cause.** The fix of [CO1103](CO1103-standby-is-behind-the-log.md) puts the round into the signer's log without its transcript, and relies on the other voters. Here every voter has failed. Before that fix, the chain halted instead.
By reading, the failed nodes have stored the transcript, so it is lost only with all of their disks.

**Not tried.** The log could keep the frozen set for one more round.
