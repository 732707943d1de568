# Audit of the tests and promises that became weaker since 0.3.0

A model that wrote none of the code compared b6434fc0 with c5555e60. All verdicts are model-made, and rest on the diff unless they name a run or a mutant.
[An earlier review](review-tests-after-0.3.0.md) read the tests up to a7d076cf.

## Checks that could not fail, or had been relaxed

| ID | Repair | Evidence |
|---|---|---|
| RV17 | `TestOverlookedMemberThatHangsInAWriteRejoinsAfterAnAcceptedLoss` stops the overlooked holder at four steps of its writes, in the simulator | It fails if `truncateChain` truncates nothing. No node of an earlier release takes part, because protocol 4 refuses one |
| RV17 | `TestSlowEntriesAndPacketLossMissNoDeadline` also runs 4 seeds of 8 rounds with 13 members | One round of 120 members takes about 50 s on a busy core, so that case keeps one seed. No mutant was run |
| RV18 | The expected failures of ambiguous inputs are `TestKnownAmbiguousInputsSetAWrongPrice` and `TestKnownAmbiguousInputsUnpriceAHealthyPair` | The cases and assertions are unchanged |
| RV18 | `TestCostOfAReadIsIndependentOfTheLengthOfHistory` holds an expected failure of CL305 | It fails once that read needs no more requests than the others |
| KN33 | Seeds at 500 ms with faulty members on long links must meet their deadlines. They had only to make progress | All 229 such seeds among the first 1,000 with 5 members pass |
| KN33 | `TestFixedSeedsMeetADeadlineOfOnePeriodAtThreeSeconds` restores the deadline of one period | 200 of 200 seeds pass at 3 s. At 2 s, 3 of 200 fail, which the promised 5 s allow |
| KN33, KN36 | The checker still excuses 17 s around a restart, and `TestKnownFaultyMemberDelaysARestart` now shows and bounds that delay (KN20) | Without the excuse, 4 of 300 seeds fail at 1 s |
| KN34 | `TestNetworkAccuracy` has its floor of 95% beside one wrong vendor again | The default seed now gives 97.1%. Its other lowered floor, 87%, had already risen to 89% |
| KN37 | `TestSelectiveTicksSkipNoRoundAtShortPeriods` also attacks from the launch | That case no longer fails, in 80 runs. So it is a regression test |
| KN37 | `TestPacketLossExcludesNoHonestMember` checks inclusion with 1% packet loss | It fails with halved grace intervals. A first version over five regions passed even with an eighth of them, because no quorum was nearer than the last member. The simulator's own check also passed 600 seeds with 1% and 3% loss, when it was enabled for them |
| KN37 | `...CannotHaltTheChainAfterAnHonestPreviousLeader` is now `TestWithheldNullificationCannotRemoveAnHonestPreviousLeader`, because it never reaches the halting attack | It fails if a leader always loses the role. It passes if one late view removes the role, so its attack no longer makes the leader late. `TestWithheldNotarizationsCannotHaltTheChain` covers the halt |
| KN37 | The check's `memory` and `counting` are unchanged | `verify_test.go` already violates each, `memory` by one byte. They remain the documented machine's 1 GB, and the 50 ms that the grace interval leaves |

[Loosened tests](loosened-tests.md#weak-tests-of-030-that-remain) lists what remains.

## Deleted and renamed tests

86 names of Go tests and 3 titles of TypeScript tests no longer exist. A script compared each Go test with its most similar new one.
58 have the same assertions, numbers and structure, and differ only in names. The other 28 are in the lists of replaced tests, or are these:

| Test of 0.3.0 | Successor | Verdict |
|---|---|---|
| `TestPairGraceUsesOnlySpareTime` | `TestPairWaitLimitLeavesTimeForTheRemainingSteps` | **Was weaker, and is repaired.** It compared four values within 0.5 s, one of them 0.85 s, and never computed the remaining steps. It now does, for three periods, three round trips and two catalogs, and its tolerance is 50 ms. A mutant that reserves one unit less fails. The old zero wait at 10 s was KP7's cause, and remains at 4,000 pairs |
| `TestAgreeingBooksStayFirmBesideDispersedPairs` | `TestAgreeingBooksAtAPegStayFirmBesideDispersedPairs` | **Weaker, as the cost of a fix** that the changelog names. Its books are, up to a factor, those of the third case of `TestDispersedVenuesOnOneSideOfTheMarketGiveNoFirmPrice`, which are 80 bps off. No rule passes both, so it is no expected failure |
| The expected failure of CO313, added after the release | `TestGatewayLeavesABranchWhoseRestartEveryUpstreamHasLost` | Stricter, except that the gateway no longer serves its rounds up to the base until an upstream links them. It cannot know which of them are dropped. The changelog now names that cost |
| The expected failure of ST601, added after the release | `TestSubscribersAtOneRoundShareItBeyondTheCache` | **Was weaker, and is restored.** It shows sharing only among subscribers that hold a round at once. The old bound on the cache is now `TestCacheKeepsSevenRoundsOf4000Pairs`, which fails if the cache holds one round less |
| `TestKnownOutsidersExhaustConnectionSlots`, `TestProbesOfMembersAndOutsiders...` | The same names with "NonMembers" | Renamed. The first has two more assertions |
| `TestKnownValidatorWhoseCheckpointARestartHasDroppedNeedsARestore` | `TestRestoreFollowsARestartThatHasDroppedTheCheckpoint` | The bug is fixed |
| `TestKnownVendorThatIsWrongFromTheStartUnpricesQuietBooks` | `TestVendorThatIsWrongFromTheStartEqualsFrozenReplicas` | SO143 is now an assumption |
| `TestKnownReadsOnNewConnectionsDelayOtherRequests` | `TestKnownReadsBeyondTheConnectionLimitDelayOtherRequests` | Stricter: the same load, and 70 ms instead of 301 |
| "an average fails over from a lagging endpoint, and does not blame ..." | The same title with "attribute the delay" | Renamed. The other two titles are in [the readers' list](replaced-tests-readers.md) |

### Changed after a7d076cf

| Test or check | Verdict |
|---|---|
| `TestSlowVendorIsNotFrozen`, `TestSlowSourceIsPolledEarlyEnough`, `TestRetransmissionsFreezeNoStream`, `TestRestartDoesNotHideALagBesideASlowClock`, the presets of Gate and KuCoin | Weaker, as the cost of SC1's fix: late observations need bounds instead of a firm price. The changelog named that for polls, and now also does for streams |
| `TestImmediateReconnectionLeavesAQuietPairPriced` | Weaker, as the cost of SO605's fix, which the changelog names: it now supplies the bulk ticker |
| `TestFrozenBooksSetNoPriceAfterAGapInTheRightStream` | Its gap of 1 s is restored, which answers the earlier review |
| `TestKnownSlowMemberLeavesAMinorityOfPairsUnpriced`, and the former expected failures of CO312, SC6, CL751, CO751, ST602, ST603 and SO607 | Stricter: the old workloads must now pass. ST602's has other delays, and still exceeds the timeout |
| `TestHungUpstreamIsNotAskedForEveryBatchOfTranscripts` | It no longer counts hedges, which depend on the machine's speed and delay nothing. The limit is the same |
| The simulator's window | It allows a `nullify` vote before the parent is stored. That vote names no block, and `TestNullifyVoteBeforeTheParentIsSyncedAndReplayed` covers it |
| The simulator's deadline | Weaker after a handover from slow clocks, as the cost of a fix. The changelog now names it |
| `check/verify` | [The merge](one-checker.md#where-a-rule-is-less-strict-than-one-of-its-predecessors) lists its exemptions. The diff of the liveness, inclusion and member checks shows no other |

### Changed from c5555e60 to 9fb05b06, in the feed and the protocol

| Test | Verdict |
|---|---|
| `TestBackupPollReplacesAFailedFinalPoll`, `TestOlderCacheDoesNotReplaceANewerQuote`, `TestMinIntervalExtendsNoAgeLimit` | Weaker, as the cost of SC1's fix, which the changelog names: an older poll gives bounds instead of a firm price |
| The tests of dispersed venues | Weaker, as the cost of SO281's fix: bounds may be 315 bps apart instead of 205 or 250 |
| `TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced` | Weaker beside outliers: 693 and 831 reports may lack a firm price, instead of 678 and 775. Its original limit remains an expected failure |
| The former expected failures of SC1, SC930, SC932, SO607, SO931 and KE21 | Stricter: they require the right result. That of SO931 does so only after 3 minutes, which the guarantees state |

### Scenarios

No scenario that CI runs has a looser limit.

| Scenario | Change | Verdict |
|---|---|---|
| `production-healthy`, `-stalls`, `-streams`, `-mixed`, `-attack-100mbit` and `-4000-pairs` | A period of 1 s instead of 2 or 4 s, lower limits on the price age, and no skipped round. But 100 rounds instead of 300, a deadline of 5 s, and no gateways | Stricter on latency, and weaker on rare events and on gateways |
| `production-attack-100mbit` | It had lost its highest price age of 4 s | **Restored.** It was not run |
| `production-mixed` | Pauses of 1.2 s instead of 2.4 s every second round, faster slow links, and 2% restarting instead of 3% | Milder. `production-mixed-cities` and `production-300-mixed` keep their faults at 4 s |
| `production-4000-pairs` | Order books instead of constant quotes. 10% may lack a firm price, and none a price within 100 bps | Another workload, with SO280's limit |
| `small-overlap`, `production-mass-pause` | The pause starts at 120 ms instead of 200 | As strict: [it still precedes the reveals](replaced-tests-closure.md) |

## Promises

The list of the promises of 0.3.0 has 8 rows from the requirements (B), and 119 from the manual. Each was compared with the guarantees, or with the page that now states it.
None has vanished. These are weaker or narrower, and all others are the same or stronger:

| Promise | Now | Recorded as |
|---|---|---|
| P7, R2: only the loss of a third of the disks makes a served round `unknown` | Faulty members count toward that third | A correction, since 0.3.0 waits for operators in that case too. The SDK guide had the old condition, and is corrected |
| P15: no round is skipped | The row repeats the exception for clocks over a period apart | KP16, which is open, and was a listed limit |
| P15, P10: rounds follow their schedule | After a handover from slow clocks, timestamps return gradually | A cost of a fix. **Added to the changelog** |
| P16: the listed halts | One more, after a crash during a jump | CO313, which is open |
| R1: a start costs 2 s beside an absent member | 3 s, also if a committee change was possible | The changelog, and OP304 with a new expected failure |
| R4: the fence ends within a period plus twice the skew | 4 s more | A correction of contradiction 27 |
| S2: votes are synced before they are sent | Only votes on prices are. A synced [reservation](../docs/internals/protocol.md#reservation) covers the others, and a power loss just after a commit loses that report | The cost of fewer syncs, and not of a fix. P12 is unchanged. **Added to the changelog** |
| The header lists a member that withholds its reveal | Not if it signs two commits | CO402, which is open, with a new expected failure |
| S11: a dropped round is copied before the truncation | After a read error or on a full disk, its file is kept and listed later | A cost of a fix. **Added to the changelog** |
| S12: a copy of a running node's history is a backup | It needs a shared lock | The changelog |
| A7: an average never changes | Unless it is `provisional` | The changelog |
| A10, A14: a stream sends each round | A slow subscriber that is behind can be disconnected, and resumes | A cost of ST601's fix. **Added to the changelog** |
| S10, A16: a gateway serves its verified rounds | After a restart that its upstreams have lost, only once hashes link them | A cost of CO313's fix. **Added to the changelog** |
| C16: anyone can audit offline | A bundle from before a restart needs an endpoint | The changelog |
| F2: the bounds miss the market by under 50 bps | The exceptions add a right vendor's slow clock, and moves after the last observation | KE6, SC1 and KN7 |
| F4: three sources survive one outage | Slow polls, late streams and dispersed venues give no firm price | The changelog, to which **streams are added** |
| F12, F13: `Retry-After` holds for up to 10 minutes | 3 days after a ban | The changelog names the fix. **The limit is added** |
| E2: an adapter's default tolerance is 50 bps | 1,000 bps | The changelog |
| E3: round IDs increase | Rounds of one second share an ID | A cost of a fix. **Added to the changelog** |
| E4, E8: a stored round only moves forward, and a truncation stops the verifier | A truncation voids the stored results, and the verifier continues | The changelog |

Items 1 to 15 of that list, in which 0.3.0 was weaker than the requirements or than 0.2.2, are still stated in the guarantees, except the two stops of item 15, which are fixed.

| Contradiction of 0.3.0 | State |
|---|---|
| 16: forks below a faulty third | Resolved in the README. The SDK guide still denied forks from old disks, and is corrected |
| 18: no endpoint stops a read | Resolved in the guarantees. The SDK guide lacked the exception, and is corrected |
| 17: offline audits | Resolved. A repeated sentence is removed |
| 19 to 27 | Resolved: each page now has the exception or the same figure |

## Open bugs without an expected failure

Eighteen of them now have one, which [the list](bugs.md#open-in-whole-or-in-part) names. The other rows say why they have none. Writing them showed three things:

- **KE7** has no time limit: two vendors that derive their books from frozen rates still set the firm price after 5 minutes.
- **KE18:** a checkpoint of format 1 that shows the retirement does not refuse the forged bundle. Only one of format 2 does.
- **KP17** did not show. Four of ten members paused for 4 to 6 s at a period of 5 s, on links of 160 ms, while three faulty ones sent one member only statuses. That member counted in all 8 runs.
