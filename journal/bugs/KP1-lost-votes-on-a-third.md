# KP1: lost votes on a third of the weight halt the chain

- **State:** assumption. If the quorum needs members that have lost their logs, it waits for `oracle accept-data-loss`. That can drop a round that no reachable node holds, and cannot give one two values.
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestLostLogsOfAThirdHaltTheChainUntilOperatorsAccept`, `TestMemberThatReturnsAroundAnAcceptedLossNeitherForksNorHalts` (`internal/protocol/scenarios/recovery`)

The notes below predate [the fence and restarts](../restarts.md).

**How it showed.** In the check of 3d5831f, the chain stopped for good after round 115.

**Why no fix is possible.** Take members A and B without logs, C intact, and D faulty. In one execution nobody has voted at height h. In the other, A, B and D have certified h, a client
holds that round, and C has heard nothing. D says the same in both, so A, B and C cannot tell them apart. Voting forks the second, and waiting halts the first.
Copies of the votes at peers would help only if a quorum acknowledged each vote before it counted, and if those peers kept their disks.

**One avoidable case is fixed.** `oracle-sim trace 11287` halted: a member was killed between storing the last round that it sat out and resetting its log, and counted as lost again.
Its bound now stands, as it does without the kill.
