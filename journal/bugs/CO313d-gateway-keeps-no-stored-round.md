# CO313d: a gateway stayed on a dropped branch if it could keep none of its rounds

- **State:** fixed
- **Found by:** a model, by reading, as [what remained](../catch-up-without-rounds.md#what-remains) of CO313
- **Test:** `TestGatewayLeavesABranchOfWhichALostRestartKeepsNoStoredRound` (`internal/gateway`), `TestUnlinkedRoundAtAHeightInAGapKeepsTheRoundsBeforeIt` (`internal/historysync`)

**How it showed.** A gateway starts at a checkpoint of round 20, and a restart continues from round 6. Its upstream starts after that restart.
The gateway stayed at round 20 for good if the upstream had the hashes, and otherwise for as long as the new chain was shorter than its own.

**Cause.** The jump of [CO313c](CO313c-gateway-stays-on-a-dropped-branch.md) needed a stored round at the height to which it truncates. It gave up if the proofs showed no ancestor, or if that height was in a gap.

**Fix.** It truncates to the round before that gap, or to an empty store, as a gateway does whose upstream has the restart. It first waits 2 s for other upstreams. The dropped rounds become orphans, and a handover is never dropped.

**Cost.** None was found. The tests run the real gateway and stores in one process, and no script repeats the case on separate ones.
