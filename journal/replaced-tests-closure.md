# Tests changed for the closure

No test was deleted. Reveals now leave one delay earlier, in the step of the seal's `finalize` vote, so faults that were placed by time or by that vote have moved to the same step as before.

| Test | Change | Reason |
|---|---|---|
| `TestPeriodBelowTheLatencySkipsNoRound`, `TestPriceAgeFollowsDelayAndBandwidth` | Expect four delays instead of five | Stricter |
| `TestPowerLossOf120MembersResumesWithTheFirstDueRound` | The loss is at 310 ms instead of 400 | Both are just before the price votes. At 400 ms the round is now certified, and no restart is needed |
| `TestTickQuorumOfASkippedRoundCannotCauseNoPrice` | The partition ends 1.9 s before round 5 instead of 2 s | Round 4 must have under 8T (1,982 ms) left. Round 2 now ends 18 ms after the partition instead of 34 |
| `TestFaultyMembersCannotDelayEveryRoundUntilTheCutoffs`, `TestHonestSuspectDoesNotLetFaultyOnesCrowdOutASlowMember` | The pause follows the first vote instead of `finalize` | It must precede the reveal |
| `TestMemberWithARolledBackDiskAdoptsItsOwnVotes` | `close` votes are dropped like the `finalize` votes | The member must lose its disk before its reveal |
| `TestNotarizationDefersTheSlowPath` | The seal's decision, instead of the reveal, must follow the grace interval | They were one event |
| `TestSealProposalsCarryOnlyCommitsOfFaultyMembers` | It also reads a proposal's `conflicts` | Equivocated commits travel there |
| `TestReplayOfEveryEarlierMessageChangesNoRound` | The three honest members must count, instead of all four | The replay is longer and the round shorter, so the attacker's own reveal is late |
| `TestSealThatPassesTheNextSlotCausesARestart` | The isolated leader also loses the offers | It would otherwise omit the equivocator, and no seal would be stale |
| `TestWithheldNotarizationsCannotHaltTheChain` and its variant with an incumbent | The targets get the faulty members' statuses | Silent members are absent, so the union view decided before the attack began |
| `TestOnlyThreeVoteKindsExist` | Kind 5 is named `close` | It also requires that no document can carry that kind |
| `small-overlap.toml`, `production-mass-pause.toml` | The pause before the reveal starts at 120 ms instead of 200 | Reveals leave at about 195 ms. Scenarios in which other members pause before their commits get no closure, and are unchanged |

The simulator's `secrecy` check and the lab's accept a closure in place of a finalization. The simulator then also requires that the published seal has only commits of the closed set.
Its `inclusion` check lets a seal omit faulty members and those that an honest member has listed. Its check that every timely report counts is unchanged.
