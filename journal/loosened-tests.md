# Loosened tests

Two reviews of 4f00945 (by models) listed the tests and checks that had been loosened since 0fe89c5, or that tolerate a miss. This is the state of each.
*Replaced* floors keep their number and workload, but count only the pairs that have a safe price by the test's own model. They require `no_price` of the others only where the bound of 50 bps or a jump applies ([the review](price-guard.md)).

## The feed

| Test | Looseness | State |
|---|---|---|
| `checkProperty` | 0.2% of the results could exceed 50 bps; 15 strict seeds | Restored in 64f8a76: none may, on 30 seeds. 4fed70f marks seeds with two wrong vendors as expected failures |
| `TestHealthyPairsArePricedAtRealUpdateRates` | 99.13% for last trades; one seed | Replaced, at 99.9%. **Still loose:** last trades at 30 s reach 99.89%, and their floor is 99.8%. It runs one seed unless `-first-seed` changes |
| `TestReplayOfTheDepegRecording` | 98.9%, 77% and about 86% | Replaced, at the original 99.9%, 95% and 99.9% (64f8a76, b028012). The model excuses up to 6%, 47% and 19% |
| The generator of stopped vendors | Inputs removed after seeds 70106 and 70249 | Restored in 16c3ebb, as `TestStoppedVendorsThatConvertAtTheirFrozenRateSetNoWrongPrice` |
| `TestRestartWithHistoryCausesNoWrongPrice` | An overdue book excused a price | Restored in 64f8a76 |
| `TestStepsOfEitherClockLeaveNoDelay` | Required a false lag after a vendor's clock had been ahead | Restored to the assertions of 4f00945. That case is an expected failure (KE21), because a delay of 0 there is the wrong price of KE6 |
| `HandlerTransport` | It now adds the `Date` header, as the market's real server does | No limit changed. Without the header, [the fix of KE6](look-alike-faults.md) leaves a pair of `TestOneFaultyVendorDoesNotMoveTheReport` without a firm price 20 s after the start of a bias |

### Floors over all pairs

The safety model excuses abstentions that 4f00945 counted. These tests now also apply that release's floor to all pairs. Each row is an expected failure of KE22, or of SO61 for a wrong vendor beside narrow books.

| Test | Floor | Result |
|---|---|---|
| `TestHealthyPairsArePricedAtRealUpdateRates` at 30 s | 99.9%; last trades 99.13% | 87%; 93% |
| `TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced` | 4 abstentions in 1,600 | About 100 to 650. Both freezes with narrow spreads meet it, and must |
| `TestQuietPairsStayPricedAcrossAPowerLoss` | Under 96 in 96,000, and then 40 in 8,000 | About 1,900 and 740 |
| `TestStreamsThatFreezeShortlyBeforeASamplePriceNothing`, before the freeze | Under 40 in 3,200 | 140 |
| `TestReplayOfTheFXRecording` | 99.9% | 99.4 to 99.8% |
| `TestReplayOfTheDepegRecording` | 98.9%, 77%, 86% and 97% | 94%, 54%, 82% and 92% |
| `TestSlowVendorsWithOneOutageKeepTheirPrices` | 97% | 94% |
| The start of the streaming tests, and `TestFailedStreamIsShownAndOutvoted` | 8 of 8 pairs | 6 and 7. After a move just before the sample, all 8 must have a price |

**Still loose:** the model forbids a price by fewer conditions than those by which it excuses an abstention. 4f00945 forbade none in these tests.

## The lab, the check and the tools

| Test | Looseness | State |
|---|---|---|
| The lab's liquidation audit | Half a dispersion was added to its tolerance | Restored in 6b42543 |
| `market-manual` | 200 bps; 4% unpriced, set after a run | Unchanged, and it **fails**: see below |
| Six `bench-*` scenarios | Deleted | Restored in 49bd1a4. They were not run, and CI runs only `small-*` |
| `oracle-check`: the automatic override, a phase without withheld certificates, the slow subscriber apart from other faults | Milder faults | Restored in 6b42543 |
| `oracle-check`: `freshness` excused disk and link faults | | Already restored in 54496e1, before 4f00945 |
| `oracle-check`: the vendors' monotonic clock | | Kept. A real vendor's clock does not step with a validator's |
| `oracle-check`: `validity` | Accepts more reports as honest | Kept. They were committed before their member became faulty, so the promise counts them as honest |
| `oracle-check`: `cold-start`, `memory`, `counting` | Split off and always failing; 10 times the usual peak; only entries within 50 ms | **Still loose** |
| `TestOperatorsFollowTheManual` | Retried the upgrade steps | Restored in 816b5e3 |
| `TestStartsAfterACheckpoint` | Requires a refusal after 14 days | **Still loose.** The resumption is the expected failure `TestKnownGatewayDoesNotResumeAfterAHaltBeyondTheAgeLimit` |

## The protocol

| Test | Looseness | State |
|---|---|---|
| `TestStepOfOneClock...`, `TestMinorityOfPairs...` | Asserted KP16 and KP7 | Replaced in 5bba7ee by expected failures. A clock's step at 3 s is now a regression test |
| `TestNewMembersCountInARoundThatFollowsTheHandoverAtOnce` | 80 ms at 3 s | Restored: also 160 ms |
| `TestSelectiveTicksSkipNoRoundAtShortPeriods` | No outage; the attack starts after 30 s | Restored: it also attacks from the launch. With an outage it is `TestKnownClockSpreadSkipsRoundsAfterAnOutage` |
| `TestOutageLeavesNoBacklog` | Two late or skipped rounds | Narrowed to the rounds scheduled less than a period after the outage, as Recovery promises |
| `TestRoundsMeetTheirDeadlinesFromFiveSecondsAfterAnOutage` | 5 s at a period of 3 s | Restored in 7f6dc60: at most a period |
| The simulator's inclusion and `progress` | Unchecked above 35 ms, with any `Intercept`, or with packet loss | Restored in 7f6dc60 up to 165 ms, on every link that a script leaves alone. **Still loose** with packet loss, and while the quorum needs lost votes |
| `revealAttack.repeatRequests` | Stopped early | Restored in 7f6dc60 |
| `TestSyncRepliesArePacedBySize` | 11 MB/s instead of 1 MiB/s | **Still loose.** The rate is KP12's `TestKnownHistoryRequestsSaturateAnUplink` |
| `TestRequestedRevealsAreLimitedByCountAndBySize` | Deleted | Replaced for published heights by `TestLateRequestsForRevealsAreLimitedByCountAndBySize`. **Not restored** for the current height, where the scheduler replaced the limit |
| `TestPreviousLeadersAfterADecision` | Two or three late views instead of one | Replaced with the rule: `TestNewPreviousLeaderLosesTheRoleAfterTwoLateViews`, `TestPreviousLeaderLosesTheRoleOnlyIfLateViewsRecur` |
| `SlowLinks` | A backlog drains at the restored rate | Kept. Queued bytes leave at a link's present rate |
| `TestEmptyAnnouncementsCannotFailHonestLeaders` | Passed without its fix | Requires no failed honest view since 7f6dc60 |
| `TestWithheldNotarizationsCannotHaltTheChainAfterAnHonestPreviousLeader` | Passed without its fix | [Renamed](audit-of-tests-and-promises.md) for what it tests |
| `staletick_test.go` | Did not reach its rule | Restored in a31666b |
| `slow-late-proposals.json` | Sends no proposal | Unchanged. `TestLateProposalsOfAFaultyLeaderViolateNoInvariant` requires that they are sent |
| The `production-*` scenarios | 5 of 13 met their bounds | Bounds unchanged, and not run again |

## Changed with the price guard

| Test | Change | State |
|---|---|---|
| `market-vendor-faults` | 4fed70f exempted a round | Restored in 5be5173, and it passes with the fix of [SO61](bugs/SO61-bias-unprices-a-round.md) |
| `market-stream-faults` | 4fed70f exempted a round | Replaced in 5be5173: 0.1% of the results by the lab's model, and 1% of all |
| `market-streams`, `market-stream-faults`, `market-manual`, `bench-streams`, `production-streams`, the check's schedules | 4cc742f raises the validators' `max_spread_bps` for thin pairs | **Milder** than the default settings. Markets and faults are unchanged. [The share without it](fix-costs.md#share-of-priced-pairs) is measured apart |

## Bounds that fail

These are outside CI, and no bound was lowered for them.

| Run, on a loaded machine | Result | At 4f00945 |
|---|---|---|
| `market-manual`, 20 validators | 5.1% unpriced against 4%, and 9.2% without `widen_thin_pairs` | 2.8% |
| The same | 10 wrongful liquidations against 0, with errors up to 63 bps while venues are 3% apart (KE11) | 7 by the restored audit |
| `oracle-check`, short schedule, 3 s, 11 validators on loopback, 5be5173 | `coverage`: 5.4% unpriced against 0.1%, and 208 of 400 pairs after the busiest stream turns 300 bps wrong. `cold-start`: 0.4%. The largest error was 17 bps | Both rows failed on [168 machines](final-check.md), `coverage` with 0.35% |
| The same | `deadline`: one due round was skipped. A wiped member of 8% could not vote again while a Byzantine member of 30% withheld certificates | That phase withheld none |
| `oracle-check`, short schedule, 18 validators, an upgrade from 4f00945 to 4fa2014, at a load average near 100, without clock, disk or network faults | At 30 s: `coverage` (4.6% unpriced) and `cold-start` (4.9%), KE22 and KE23. At 3 s: `coverage` (9.3%), `cold-start` (2.4%), `warm-up` (1.8%), one `deadline` beside a wipe and Byzantine members, and `inclusion` for one pair in each of two rounds, untraced. No fork, and at most 25 bps of error | Not run |
| `market-manual`, 20 validators, 8b80ff2 | 5.5% unpriced, 11 wrongful liquidations, and errors of up to 63 bps | As above |
| `oracle-check`, short schedule, 12 validators, an upgrade from 4f00945 to ba89153, without clock, disk or network faults | At 30 s: `coverage` (4.7%), `cold-start` (5.6%), and `accuracy`: one of 7,262 prices was 54 bps off, in the round of a mass pause. **That is untraced, and has no test.** At 3 s: `coverage` (3.7%), `cold-start` (2.6%), `warm-up` (3%), and the `deadline` beside a wipe and Byzantine members. No fork | Not run |
| The same at 435f759 | No price was over 23 bps off. At 3 s, five more rounds were skipped: the check restarts Byzantine members with an override, and the quorum that needed them waited 20 s for a wiped member | Not run |

## Intermittent failures

Eight runs of the tests of `check`, `test`, the devnet, the lab, `cmd` and `examples`, at a load average of 65, showed two. Both were errors of the tests.

| Test | Cause | Change |
|---|---|---|
| `TestHostsAndCheck`, 3 times | It allowed no warning, including the one that other processes load the machine | It ignores that warning alone. The run must still pass |
| `TestOperatorsFollowTheManual`, once, in a later run with the race detector | It required that no members abstain together, in rounds that included their start without history (KE23) | It requires that of at least four rounds from the first full one, which is [looser](#looser-than-before) |
| `TestPriceThatBecomesStaleDuringTheForkChecksIsReportedAsStale`, once, in a later run | Its setup took 0.54 s, and its checkpoint's round was stale after 0.5 s | The setup starts 3 s earlier. The read's timing and the assertions are unchanged |
| `TestRunWithFaults`, once | The PID of a validator that retired early existed after the run. The supervisor waits for every child, so the PID was probably reused: one run of these tests takes up to 760 of 32,768 a second | A PID with another command line is no child |

The feed's race pass once crashed in the Go runtime, in a mock's receive from `time.After(0)`. By the runtime's source, an expired timer runs on the receiving thread, with one race context for the whole bubble.
`ctxtime.Sleep` now creates no expired timer, and the feed's mocks use it. The crash was not reproduced.

## Review of the changes since 4f00945

A model that wrote none of them read every changed or deleted test, fixture, checker and scenario outside `internal/feed`, up to a42f1ee.
A verdict rests on the diff unless it names a mutant or a run. *Undeclared* means that no earlier list had the change.

### Lost coverage, now restored

| Test | What was lost | Restored as |
|---|---|---|
| `TestCloseReportsAFailedSync` | Deleted with the deferred sync. Mutants that ignore a failed directory sync, or the write error in `Close`, passed the tests of the store, node and gateway | `TestWriteReportsAFailedDirectorySync` and `TestCloseReportsAFailedSyncOfAFork`, which fail on them |
| `TestOldDisksOnAQuorumRaiseTheAlarmOnTheIntactValidators` | Its successor requires the alarm on every validator, but ran only a restored branch that is the longer one | `TestOldDisksOnAQuorumRaiseTheAlarmOnEveryValidator` runs both timings |
| The client's tests with `WithoutMinRoundHeader` | Ten need the option. With the field, no test had a hung or `pruned` check, a checkpoint at a handover, or hung history | `TestMinRoundHeaderExposesABranchWhoseCheckFails`, which fails if the client ignores the field, and `TestHungHistoryStopsNoReadWithAMatchingMinRoundHeader` |
| `TestRetiredKeysCannotCertifyLaterRounds` (undeclared) | A whole node of the retired keys' branch became one round. That node now raises the fork alarm, which the test did not assert | `TestRecentlyRetiredKeysThatContinueTheirChainProveAFork` |
| `TestOnlyALaterClosedLogCanBeCopiedOverAnotherLog` (undeclared) | b401c2a dropped the check of `IsRecreated` | The same test |
| TypeScript's average and short page beside a lagging endpoint | 445febc runs them only `withoutHashLinks` | Both use the default client again, since the fix of CL132. The lagging endpoint's page as the only one now has a chain without a handover, because no endpoint of that case could link a retired term |

### Looser than before

| Test | Looseness | State |
|---|---|---|
| `TestDevnetHandsOverResumesAndStopsItsChildren` (undeclared) | It still requires 400 of 400 priced pairs, but the devnet now has five vendors instead of three, and a larger `max_spread_bps` | **It fails with the old market** ([KE22](bugs/KE22-healthy-coverage.md)). In 50 s a devnet priced at most 382 pairs, and 4f00945 all 400 in each of 24 rounds. That market is the expected failure `TestKnownThreeHealthyVendorsLeaveThinPairsUnpriced` |
| `market-stream-faults` | The limit on all missing prices rose from 0.1% to 1%, and the model's margin was set after a run | **Still loose** |
| `TestOperatorsFollowTheManual` | 631c4f5 no longer judges the rounds before the first full one | Kept: those show KE23, which has an expected failure. The old assertion passed 8 of 8 runs without the race detector |
| `oracle-check`: `freshness`; the gateway's fixture (undeclared) | A syncing gateway may be stale for twice the skew after a start, and the fixture backdates each start by as much | Kept: the documented cost of 87712ca. A mutant that waits 1 s longer fails `TestStartedGatewayIsFreshFromTheRoundAtTwiceTheSkew` |
| `make faultproxy` (undeclared) | CI runs it alone, not beside three other targets | Kept. Limits and seeds are unchanged. It passed one run beside `make operations`, at a load average of 33 to 43 on 32 cores |
| `TestKnownMembersThatStartAfterAnOverriddenHandoverHaltTheChain` | Its setup waits five periods instead of four | Kept. The override itself now waits four, and the handover follows within 1 s. The limits of the halt and the remedy are unchanged |
| `TestRepairAndEvidenceFromAnUpstreamThatStartedAtACheckpoint` (undeclared) | Timeouts of 12 s and 3 s became 50 s | Kept, because the first request of each kind must now suffice. The test takes 1.3 s |
| `TestLatestReadIsNotDelayedByAListOfCertifiedHeaders` (undeclared) | Virtual time bounds no computation. TypeScript counts only CPU time | Kept. The read must now succeed, a mutant that verifies the headers fails, and both old tests pass. Neither Go version detects a larger `MaxHandoverElements` argument |
| `TestQuorumThatNeedsACopiedLogWaitsForEveryMember` (undeclared) | dac95a2 requires the wait only if copied logs have a third of the weight | Changed with the rule. Both sides of the threshold are tested |

### As strict or stricter

| Test | Evidence |
|---|---|
| `TestMinorityOfPairsDoesNotWaitForASlowMember` | Same workload, as the expected failure of KP7. All 12 rounds are unpriced, so the limit on their age still applies to each. A mutant that waits for the member fails |
| `TestStepOfOneClockSkipsRoundsOnlyAtShortPeriods` | Same workload, with 0 skipped rounds instead of 4 |
| The simulator's `pacing_test.go` and `committeechange_test.go` | The extracted functions give the old weights, clocks, delays and seeds |
| The simulator's crash no longer drops a transcript (undeclared) | The store now syncs it first. The short tests of `sim` and `replica` also pass with the drop |
| `TestLogOfAReleaseWithoutTheIdentityFileIsIntact...` | Same records, and the old assertion follows `Confirm`. A mutant that confirms at once fails |
| The override tests of `protocol/recovery` | Both deleted tests have successors, in `override_test.go` and `signing/answers_test.go` |
| `TestMembersWithDifferentRoundsShareOneSeal` | It has exact counts. Its old workload must now count all members, in `TestLateMembersJoinTheCommitsOfHalfTheWeight` |
| The averages beside one round per page, in Go and TypeScript | A mutant that continues after a short page fails each, and the old tests pass |
| `TestSubscribeAfterTrustsOnlyItsParent`; TypeScript's retired keys | The first now requires the fork alarm in its old case. The second's old case is still rejected, with another message |
| `stopNetwork` (`test/operations`) | It equalizes the stores. `TestAThirdOfTheDisksLostWhileAnIntactMemberLags` has the lagging member |
| `TestLongRetiredKeysCannotReplaceADamagedRound` | In a run, the changed condition still sent the forged round |
| The fork tests and KP3's expected failure in a1ea1b8 | The old case now requires no fork. The alarm tests declare a move to get theirs, with the same assertions |
| The expected failures of KE18 and CL70, and TypeScript's retired keys, in 445febc | The old cases now require a rejection in Go. TypeScript keeps its old assertions with the default client, at a time when the retired term needs no hash links |
| `documents_test.go`, the node's fixture, `TestSlotPoolEvictsFromTheLargestSource` | Moved code |
| Two new survivors in `AdvanceRecovery` | They only check answers again. That is not proven harmless |

`TestGoSDKBesideAFaultyEndpoint` exceeded its 10 s in 7 of 8 seeds, under the race detector at a load average of about 50. The hash links of KE18 and KE15 make its instrumented mock servers do more work: on 2 cores the slowest reads took 5.7 to 7.1 s, and 2.6 to 5.4 s before. For a while CI ran that package's race pass alone; it is **restored** to `make race`. Each read has its own client, so no pages could be shared. The lying proxy rebuilt the same documents of up to 4 MiB for each client, and now builds each once. In single runs on 2 busy cores, the CPU time of the servers fell from 11.8 to 7.3 s (8.7 s before the hash links), and the slowest read from 6.3 to 5.7 s. On 32 cores at a load average of about 40, the slowest of 24 cases took 3.0 s. The test is unchanged.

## Verdicts of testers on the changes after f918483

| Test | Verdict |
|---|---|
| TypeScript's "retired keys cannot answer ..." | **Looser.** Its whole-round case is an expected failure of KP11 |
| "a long proof of a last price is not hedged", in both SDKs | **Looser** since 85bf3ef: it permits copies of the first page, which cause CL260 |
| "a short page ..."; `TestCopyWithoutFileTimesInheritsNoDeclaration` | Narrower inputs. The second one's old case is an expected failure |
| The simulator's `getExpectedPrices` | Stricter, but it repeats the product's decay rule, and cannot detect a flaw in it |
| The feed's restored coverage floors | Most are expected failures, and enforce no floor |

## Weak tests of 0.3.0 that remain

Two reviews of 0.3.0 (by models) listed these from reading. They are gaps of the tests, and no bugs of the product. [An audit](audit-of-tests-and-promises.md) has repaired RV17, RV18, KN37 and parts of the others.

| ID | What remains | Why |
|---|---|---|
| KN31 | The tests of a power loss and of a rolling restart skipped a round in 6 of 8 loaded runs, and run only on idle cores. Tests of lost logs on real processes use a skew of 1 or 2 s, unless `-default-skew` is set | Both depend on real time. The simulator runs those faults with the default skew |
| KN32 | The fence weakened about ten tests of crashes, which required the interrupted round | KN24 is open. Its one expected failure requires that round at 30 instants |
| KN33 | Below 3 s the checker allows 5 s instead of one period, and it excuses 17 s around restarts. It sets no deadline below 500 ms under attack. The pacer's tests moved from 1 s to 5 s. No seed combines a third's rollback with clock steps, Byzantine members or a handover | KP15 and KN20 have expected failures. Those rollbacks are outside the assumption about old disks |
| KN34 | The lab's limits were relaxed after runs: results that are not firm from 0.1% to 10%, from 1% to 2.5% and from 4% to 33%, and missed liquidations from 0 to 200. The feed's safety model is weaker, and the lab's `inclusion` and the check's `deadline` excuse more | The lab has no expected failures, and runs in real time. The feed's tests keep the old shares as expected failures of SO280 and KE22 |
| KN35 | These failed outside CI at 0.3.0: `market-frozen-vendors`, `upgrade-freeze-hour`, the check's `coverage`, `warm-up` and `cold-start`, `TestNetworkAccuracy` on seeds 880001 and 880003, and most bounds of `production-*` | They were not run again. SO282 has an expected failure, and `upgrade-small` runs in CI |
| KN36 | KP21's failed leader has no reproduction. Neither the lab nor `oracle-check` can judge a quorum's rollback | The simulator and the disk-fault tests judge that rollback |
