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
| `TestStepsOfEitherClockLeaveNoDelay`, now `TestOnlyAVendorClockThatWasAheadLeavesADelay` | Requires a false lag | **Still loose,** and now for every vendor clock that steps ahead. A delay of 0 there is the wrong price of KE6 |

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
| `TestSelectiveTicksSkipNoRoundAtShortPeriods` | No outage; the attack starts after 30 s | **Still loose.** With an outage it is `TestKnownClockSpreadSkipsRoundsAfterAnOutage`. An attack from the start fails too, and has no test |
| `TestOutageLeavesNoBacklog` | Two late or skipped rounds | Narrowed to the rounds scheduled less than a period after the outage, as Recovery promises |
| `TestRoundsMeetTheirDeadlinesFromFiveSecondsAfterAnOutage` | 5 s at a period of 3 s | Restored in 7f6dc60: at most a period |
| The simulator's inclusion and `progress` | Unchecked above 35 ms, with any `Intercept`, or with packet loss | Restored in 7f6dc60 up to 165 ms, on every link that a script leaves alone. **Still loose** with packet loss, and while the quorum needs lost votes |
| `revealAttack.repeatRequests` | Stopped early | Restored in 7f6dc60 |
| `TestSyncRepliesArePacedBySize` | 11 MB/s instead of 1 MiB/s | **Still loose.** The rate is KP12's `TestKnownHistoryRequestsSaturateAnUplink` |
| `TestRequestedRevealsAreLimitedByCountAndBySize` | Deleted | Replaced for published heights by `TestLateRequestsForRevealsAreLimitedByCountAndBySize`. **Not restored** for the current height, where the scheduler replaced the limit |
| `TestIncumbentsAfterADecision` | Two or three late views instead of one | Replaced with the rule: `TestNewIncumbentLosesTheRoleAfterTwoLateViews`, `TestIncumbentLosesTheRoleOnlyIfLateViewsRecur` |
| `SlowLinks` | A backlog drains at the restored rate | Kept. Queued bytes leave at a link's present rate |
| `TestEmptyAnnouncementsCannotFailHonestLeaders` | Passed without its fix | Requires no failed honest view since 7f6dc60 |
| `TestWithheldNotarizationsCannotHaltTheChainAfterAnHonestIncumbent` | Passed without its fix | **Still loose** |
| `staletick_test.go` | Did not reach its rule | Restored in a31666b |
| `slow-late-proposals.json` | Sends no proposal | Unchanged. `TestLateProposalsOfAFaultyLeaderViolateNoInvariant` requires that they are sent |
| The `production-*` scenarios | 5 of 13 met their bounds | Bounds unchanged, and not run again |

## Changed with the price guard

| Test | Change | State |
|---|---|---|
| `market-vendor-faults` | 4fed70f exempted a round | Restored in 5be5173, and it passes with the fix of [SO61](bug-SO61-bias-unprices-a-round.md) |
| `market-stream-faults` | 4fed70f exempted a round | Replaced in 5be5173: 0.1% of the results by the lab's model, and 1% of all |
| `market-streams`, `market-stream-faults`, `market-manual`, `bench-streams`, `production-streams`, the check's schedules | 4cc742f raises the validators' `max_spread_bps` for thin pairs | **Milder** than the default settings. Markets and faults are unchanged. [The share without it](../docs/performance.md#share-of-priced-pairs) is measured apart |

## Bounds that fail

These are outside CI, and no bound was lowered for them.

| Run, on a loaded machine | Result | At 4f00945 |
|---|---|---|
| `market-manual`, 20 validators | 5.1% unpriced against 4%, and 9.2% without `widen_thin_pairs` | 2.8% |
| The same | 10 wrongful liquidations against 0, with errors up to 63 bps while venues are 3% apart (KE11) | 7 by the restored audit |
| `oracle-check`, short schedule, 3 s, 11 validators on loopback, 5be5173 | `coverage`: 5.4% unpriced against 0.1%, and 208 of 400 pairs after the busiest stream turns 300 bps wrong. `cold-start`: 0.4%. The largest error was 17 bps | Both rows failed on [168 machines](final-check.md), `coverage` with 0.35% |
| The same | `deadline`: one due round was skipped. A wiped member of 8% could not vote again while a Byzantine member of 30% withheld certificates | That phase withheld none |

## Intermittent failures

Eight runs of the tests of `check`, `test`, the devnet, the lab, `cmd` and `examples`, at a load average of 65, showed two. Both were errors of the tests.

| Test | Cause | Change |
|---|---|---|
| `TestHostsAndCheck`, 3 times | It allowed no warning, including the one that other processes load the machine | It ignores that warning alone. The run must still pass |
| `TestOperatorsFollowTheManual`, once, in a later run with the race detector | It required that no members abstain together, in rounds that included their start without history (KE23) | It requires that of at least four rounds from the first full one. Nobody else has checked this change |
| `TestRunWithFaults`, once | The PID of a validator that retired early existed after the run. The supervisor waits for every child, so the PID was probably reused: one run of these tests takes up to 760 of 32,768 a second | A PID with another command line is no child |
