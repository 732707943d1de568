# Tests that the discovery has changed

[The discovery](discovery.md) waits 3 s before a restart, by design. These tests required rounds within that wait. Their faults, seeds and other checks are unchanged.

| Test | Before | Now |
|---|---|---|
| `TestPowerLossBesideAnAbsentMemberResumesWithTheFirstDueRound`, now `...ResumesAfterTheDiscovery` | Every round that is due 1 s after the start | 3.3 s. With 3 s, two of ten cases fail |
| `TestSnapshotsOfAnyShareGiveOneValuePerRound` | Every round that is due 2 s after the start | 3.3 s, only if all seven members are rolled back at a period of 1 s |
| `TestOutageWithRoundsInFlightEndsWithinTwoSeconds` | 2 s after a pause, a partition or a power loss | 3.5 s after the power loss only |
| `TestPowerLossResumesWithABareQuorum` (real processes) | The first round that is due after the connections | 3 s later. Without that, all four runs at 500 ms and 1 s failed |
| `TestPowerLossResumesWithTheFirstRoundThatIsDueAfterTheStart` (real processes) | The same, in epochs of 4 rounds | The same limit in a long epoch. The old workload, with 3 s more, is `TestPowerLossNearAnEpochBoundaryResumesAfterTheDiscovery` |

A model-made [review](review-tests-after-0.3.0.md) found all five weaker, as a cost of the fix, and not wrong before.

`TestGeneratorDrawsEveryChoice` drew 400,000 rules, and missed one choice once the schema had the new fields. It now draws until it has seen every choice, at most 4 million times, and still fails for a choice that cannot be drawn.

`TestStatusNamesWhyNoUpstreamDelivers` required that a gateway stays behind an upstream that lacks its next two rounds. The gateway now jumps, so the test's upstream also lacks a restart, and the same reason is required.

`TestPeersWithAGapServeAJumpToANodeBelowIt` required a jump in seed 9402320. The wait shifts that seed's faults, so no gap arises in it any more. `TestMembersThatLoseDifferentRoundsCatchUp` keeps the seed with all invariants, and requires jumps in two similar ones.
None of 400 such seeds fails if a peer that lacks the next round refuses every jump. The scripted `TestNeededNodeContinuesAfterRoundsThatEveryDiskHasLost` and `TestHandoversOfAJumpSpanSeveralResponses` do, so they now cover that fault.
