# Model-made review of the tests that changed after release 0.3.0

All verdicts are model-made, by models that had made none of these changes. A verdict comes from reading the diff, unless it names a run.
Tests that were only added are omitted. Names are those at a7d076cf.

| Review | Scope | From 4d6aa207 to |
|---|---|---|
| A | Protocol, node, history sync, transport and store | f57d7b4e |
| B | Prices, symbol discovery and engines | b0e0635a |
| C | SDKs, contracts, relayer, CLI and alerts | 5252ad66 |
| D | The remaining packages, all later commits, and the tests deleted since the release b6434fc0 | a7d076cf |

No file of `scenarios` has changed since 4d6aa207.

## Weaker, and in no other list

| Test | Change | Is its fault still tested? | Review |
|---|---|---|---|
| `TestFrozenBooksSetNoPriceAfterAGapInTheRightStream` | The reconnection takes 4 s instead of 1 s. The same commit, ceba65c1, limits the rule to gaps above 3 s | **Not for gaps of up to 3 s.** By reading, frozen books can again set a firm price after one. No expected failure shows that, and [SO605](bugs/SO605-restart-forgets-the-right-vendor.md) counts as fixed | D |
| `TestBoundsContainTheMarketUnderCombinedFaults` | 65% of the reports need bounds within 5%, instead of 70%. Beside frozen vendors, the bounds may match any price since the last right book. Half of the vendors with outliers send 20% instead of 5%, and that draw changes the seeds' cases | Yes, with a harder workload and a looser check. The remaining misses are an expected failure of [SO607](bugs/SO607-outlier-erases-a-crash.md) | D |

Both tests were added after the release, in b0e0635a.

## Weaker, as the recorded cost of a fix

The old tests were not wrong, so these are no replacements of equal strictness.

| Test | Before | Now | Review |
|---|---|---|---|
| `TestPowerLossBesideAnAbsentMemberResumesAfterTheDiscovery` | Rounds from 1 s after the start | 3.3 s, for [the discovery](replaced-tests-discovery.md). Faults and seeds are unchanged | A |
| `TestSnapshotsOfAnyShareGiveOneValuePerRound` | 2 s | 3.3 s, only for all members at periods below 3 s | A |
| `TestOutageWithRoundsInFlightEndsWithinTwoSeconds` | 2 s | 3.5 s after a power loss, for which its name is untrue | A |
| `TestPowerLossResumesWithABareQuorum` | The first due round | 3 s later, with the same fault | D |
| `TestPowerLossResumesWithTheFirstRoundThatIsDueAfterTheStart` | Epochs of 4 rounds | Epochs of 10,000 rounds. `TestPowerLossNearAnEpochBoundaryResumesAfterTheDiscovery` has the old workload, with 3 s more | D |
| `TestMembersThatLoseDifferentRoundsCatchUp` | Seed 9402320 needs a jump | Two other seeds need one. The old seed keeps its invariants, but has no gap any more. Its fault [rests on two scripted tests](replaced-tests-discovery.md); the review did not repeat that mutation | D |
| `TestKnownEpochBoundaryDelaysASample`, `TestKnownWaitsForCommitsBuildABacklogInShortEpochs` | Passed | Expected failures of [CO312](bugs/CO312-waits-before-an-epoch-boundary.md), whose fix is undone. The limit and the seed remain, and the damage is capped | A |
| `TestKnownNoisyVendorUnpricesBooksWithFewOrders` | 2 reports are not firm | 227. This row and the next three are [expected failures](replaced-tests-prices.md). The first three also check the bounds | B |
| `TestKnownNoisyStreamUnpricesAPolledRate`, `TestKnownNoiseOfBothSignsUnpricesConvertedPairs` | 0 and 9 of 16 | 16 of 16, a limit that cannot fail | B |
| `TestKnownNoisyVendorOfARateUnpricesDirectBooks` | 0 of 15 | 9 | B |
| `TestKnownBackdatedOutliersUnpriceQuietBooks` | A firm price | It requires that there is no estimate | B |
| `TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced` | 394, 635, 697 and 720 are not firm; 4 and 36 safe ones | 682, 678, 1,008 and 775; 5 and 46. The model of a safe price now copies the new rule, which also relaxes the other accuracy tests | B, D |
| `TestKnownTimestampThatWasAheadLetsNoiseUnpriceBusyBooks` | Bounds of 135 bps | 420 bps, and then 940 | B, D |
| `TestReplayOfTheDepegRecording` | 4.6% without a safe price | 5.3% | B |
| `TestQuietPairsStayPricedAcrossACleanRestart` | 487 and 83 | 640 and 88, with a looser model | B |
| `TestSlowVendorsWithOneOutageKeepTheirPrices` | 97% and 93% | 95% and 91% | B |
| `TestSlowSourceIsPolledEarlyEnough` | Firm in the next round | Two rounds later. The estimate still proves the timely poll | B |
| `TestCrashAndDepegAreReportedInTheNextRound`, `TestOneFaultyVendorDoesNotMoveTheReport` | Firm prices | Some pairs need only bounds of any width, and an estimate within 3.2% | B, D |
| `TestDipsBetweenPollsMakeNoStreamNoisy`, `TestNoiseInOtherPairsExplainsNoUnobservedDip` | Firm before the fall | Bounds before and after it | B |
| `TestGasTable` | 240,000 and 590,000 | 244,000 and 594,000, for [a new event](replaced-tests-contracts.md) | C |
| `TestFailedPeriodicCheckpointWriteDoesNotStopReads` | No wait | Exactly one of 250 ms, for [CL611](bugs/CL611-crash-hides-truncation.md) | C |
| `readme.test.ts` | No unlisted or unpriced pair shields an account | Only a delisted pair, after [SO601](bugs/SO601-restarted-engine-loses-last-bound.md) | C |
| The alert for a pair with bounds and no firm price | Critical after 2 minutes | A warning after 15, as the changelog says. Its test keeps every expectation | C |
| The duration limit in `faultproxy` | Always checked | Only with `-durations`, which CI passes | C |

## Objections, and their state at a7d076cf

| Review | Objection | State, by review D |
|---|---|---|
| A | Three scenario tests took their limit from `policy.DiscoveryTimeout` | Fixed: they use a literal 3 s. `replica/discovery_test.go` still uses the constant |
| A | No list names the two tests of CO312 | That bug's file does |
| A | The refusal of a forged pair of votes rests on a test that was not read | `TestValidConflictsAreStoredWithoutARound` requires it |
| B | The test of a restart beside a failed vendor passed in **a run** with a `reopenState` that returns at once | Fixed: `TestOnlyACrashMakesQuietBooksAwaitAnOrder` has its old name and cases. The mutation was not repeated |
| B | The new expected failures belong in the known issues | Fixed: SO83, SO92, SO134 and SO142 are listed |
| B | Three tests limit neither the estimate nor the width of the bounds | Partly fixed: the estimate must be within 3.2%. The width has no limit, and a missing lower bound passes |
| B | The counts of the onset test should be stated under the old model | Partly fixed: one count, 124, [is stated](replaced-tests-prices.md) |
| B | `TestHealthyPairsArePricedAtRealUpdateRates` required 98.9% instead of 99% | Fixed: 99% |
| B | `expectValuation` repeats without a limit | **Open.** So does `runSearch` in `readme-engine.test.ts`. A slow or broken search ends only at the test's timeout |
| C | No test of the TypeScript engine has a pair that was never listed or never priced | **Open.** `readme-engine.test.ts` covers only a pair whose earlier bound is pruned |
| C | No truncation case has a proven ancestor or a stale header | Fixed: `TestStaleRestartVoidsTheResultsAndTheProofsOfDroppedRounds` |

## As strict, or stricter

| Test | Verdict | Review |
|---|---|---|
| `TestTruncationSucceedsAndDeletesNothingThatAFaultHides`, `TestUnreadableAddressFileIsKeptUntilItCanBeMerged`, `TestForgedRestartsCauseFewPairings`, `TestStatusReportsAStalledWriteOfTheLog` | Stricter, with the same faults | A |
| `TestGeneratorDrawsEveryChoice` | As strict, with the same seed. It tolerates choices that are 10 times rarer | A |
| `TestStatusNamesWhyNoUpstreamDelivers`, `TestNodeThatLostAServedRoundIsNotRecoveredByItsUncertifiedBase` | As strict: the input changed to keep the precondition | A |
| `TestConflictingVotesAreOutputBeforeTheRoundEnds`, `TestUncertifiedBaseIsUnknownUntilItsCertificateArrives`, the store's model | As strict for the new behavior | A |
| `TestReportsSurviveReconnectionsAndPairChanges` | The same assertions, but no simultaneous dials. [RV9](bugs/RV9-reveal-lost-at-a-reconnection.md) has its own test of that loss | A, C |
| Fixtures of `node`, `historysync`, `p2p` and `replica` | Mechanical changes | A |
| `TestClosedMarketHasNoPriceAndIsNoFault`, `TestBoundsOfAQuietPairCoverAWildOutlier` | The old expectations were wrong. The first is exact, and the second limits no width | B |
| `TestStalenessDetectionAndFalseAbstentions`, `TestIrregularSamplesOfABusyQuoteArePriced` | The same limits. Their price jumps were artifacts of the workload | B |
| `TestCodecRestoresEveryField`, `discover_test.go`, `TestCrashLiquidatesOnlyInAFreshPricedRound` | As strict for the new fields, file format and rule | B, D |
| `TestAmbiguousInputsSetNoWrongPrice`, the seed of KE7, `TestWildOutlierInOnePairUnpricesBusyBooksOnlyUntilTheirNextOrders`, `TestEverySnippetOfTheManualRuns` | Stricter | B |
| Two tests of `isolation.test.ts` | Timeouts of 5 s with scaled delays. Each still fails with a timeout per request | C |
| `branches_test.go`, `chain_test.go`, `committees_test.go` and `altered_test.go` of `relay` | As strict for version 2. Version 1 keeps the assertions of a truncation | C |
| The relayer's other tests and alerts, `chain/trust`, `internal/cli`, and the SDKs' tests of checkpoints, restarts and series | The same or more assertions | C |
| `test/operations` | Format 1 keeps its checks. A new case skips old rounds at a node that starts from a checkpoint | C |
| `TestUnparsableRequestGetsAJSONError` | Stricter: it requires the JSON body and the CORS header again, as at the release | D |
| `TestGenesisSchedule`, the activation round in `sim` and `check/proof`, and the deleted `TestActivationDelayDependsOnTheFormat` | As strict: they require the released distance of 2 rounds. The deleted test required CO312's undone fix | D |
| `TestConnectionLimitLeavesFilesForTheNode` | As strict: exact values for the larger reserve. The limit of 256 is now a refusal, with its own test | D |
| `TestCalldataProvesTheSelectedRound`, `TestRoundsThatARestartMayHaveDroppedAreUnknown`, `TestGroupsOfDiscovery`, `TestEstimateFollowsAMoveThatNoLaterOrderRefutes` | Stricter: a repeated pair, or more assertions | D |
| `TestOutlierErasesNoEarlierMoveOfItsVendor` | The case 20, 20 became 20, 200. As strict for its fault, since the old case had no outlier | D |
| `TestEmptyMemberLetsASourceOfRoundOneAnswerBeforeItJumps`, `TestGatewayThatClaimsLaterRoundsDelaysARestartByOneStallTimeout` | Stricter: no jump for 1.5 s more, and the same delay if only one member's gateway is ahead | D |
| `TestRangeContinuesAtTheEndpointThatHasItsRounds` | Its request timeout is a minute instead of the default. The same assertions, none of which concerns time | D |
| Fixtures of the lab's tracer, the signer's simulation and the relayer's pruned node | Mechanical changes | D |
| The simulator's checker | It allows a jump from an empty store, and a certificate for a pruned base. Both are new behavior. It gains a check of the certificates of bases | D |

## Tests deleted or renamed since the release

73 names of b6434fc0 no longer exist, apart from expected failures. Review D compared the tokens of the 62 that 4d6aa207 had removed with those of their successors, in a run of a script.

| Count | Difference | Verdict |
|--:|---|---|
| 59 | Only names, message strings, package qualifiers or the form of a helper's call | As strict. Helpers outside the test functions were not compared |
| 1 | `TestTickQuorumOfASkippedRoundCannotCauseNoPrice` ends its partition [100 ms later](replaced-tests-closure.md) | As strict: it still requires that the attack completes, and the same outcome |
| 2 | Two tests of the pacer [share one successor](replaced-tests-pacing.md) | Not compared with it |
| 11 | Removed after 4d6aa207 | Their successors are in the tables above. That of `TestIdleClientSavesItsCheckpointWithinAMinute` [requires an earlier write](replaced-tests-readers.md) |
