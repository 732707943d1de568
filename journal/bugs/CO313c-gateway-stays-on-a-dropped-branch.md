# CO313c: a gateway stayed on a dropped branch if its upstreams had lost the restart, or pruned its committee's rounds

- **State:** fixed
- **Found by:** a model, by reading, as [what remained](../catch-up-without-rounds.md#what-remains) of CO313
- **Test:** `TestGatewayLeavesABranchWhoseRestartEveryUpstreamHasLost`, `TestGatewayLeavesADroppedBranchAfterItsCommitteeHasHandedOver` (`internal/gateway`), `TestUnlinkedRoundWithoutAValidRestartChangesNoStoredRound` (`internal/historysync`)

**How it showed.** A gateway holds rounds 1 to 20, and a restart continues from round 6. Its upstreams start after that restart. The gateway stayed stale for good, and went on serving rounds 7 to 20.

**Cause.** A gateway left a dropped branch only with the restart's first header, a round of the same committee, and history proofs.

**Fix.** After 2 s without the next round, it accepts a certified round of a later incarnation, with the handovers from its own committee. With proofs it truncates to the proven ancestor, and then jumps.
Without them it follows [the validators' rule](../unlinked-rounds.md): it truncates what cannot precede that round, and hides the rest until hashes link it. It never drops a handover. `oracle restore` does not use this jump.

The earlier objection was that one upstream could hide the history of its only holder. That needs a real restart, and 2 s after its round in which no honest upstream delivers ([CO920](CO920-lying-upstream-hides-rounds.md)).
The rounds stay on the disk, and return with any upstream that has the hashes. If none has, nothing shows which of them are in the chain, and the documented remedy discarded them too.

**Replaced assertion.** The expected failure required that the stuck gateway still serves rounds 1 to 6. It then also served the dropped rounds, which it cannot tell apart.
The test now requires that it serves neither, and that an upstream with the history brings back the first, and makes orphans of the others.

**Cost.** Without proofs, the round just below the jump can become an orphan although it is in the chain. The tests run the real gateway and stores in one process, and no script repeats the case on separate ones.
