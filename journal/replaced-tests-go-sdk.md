# Replaced tests: Go SDK

Header walks, postponed checks and the `Oracle-Min-Round` field are deleted. Their faults now hit the request for a history proof: it is refused, hung, slow, pruned, forged or answered by the other branch.
The names are in `client` unless a package is given.

| Tests of 9cdf2d5 | Their fault is now in |
|---|---|
| `TestPostponedBranchCheckSurvivesARestart`, `TestKnownEndpointHidesItsBranch`, `TestNodeOfAnotherBranchThatRefusesTheCheckServesNoPrice`, `TestViewThatFailsOverToAnotherBranchReturnsNoneOfItsRounds`, `TestEndpointThatContradictsTheCheckpointServesNoPriceBeforeTheProof`, `TestHistoryReadThatSkipsAheadNeedsItsBranchCheck`, `TestEndpointOfTheEarlierBranchConfirmsNoPendingCheck`, `TestRefusedBranchCheckIsRepeated`, `TestLaterRefusalDoesNotReplaceAPostponedBranchCheck`, `TestPostponedBranchCheckOutlivesTheKeptHeaders`, `TestBranchCheckIsRepeatedAfterARefusedCommittee`, `TestEndpointWithALaterRoundIsNotBehindAPostponedCheck`, `TestCompleteForkChecksIncludesInheritedChecksWithoutANewRound` | `TestOtherBranchServesNoPriceWithoutItsProof` |
| `TestRefusedBranchCheckDoesNotBlockLaterOnes`, `TestBranchCheckAfterAFailedOneIsRepeated` | `TestLoadBalancerThatSwitchesBranchesRaisesTheAlarm` |
| `TestCheckpointOfAConcurrentReadGetsABranchCheck` | `TestConcurrentReadsOfTwoBranchesRaiseTheAlarm` |
| `TestReplacedCheckpointOfAnotherProcessGetsABranchCheck`, `TestCloseKeepsACheckOfAHeaderThatANewerSharedCheckpointSupersedes` | `TestCloseComparesTheCheckpointOfAnotherProcess` |
| `TestPostponedBranchCheckOfATypeScriptCheckpointIsRepeated`, `TestSaveWithAFullListKeepsTheChecksOfAnotherProcess`, `TestManyPostponedChecksDoNotStallHistory`, `TestKnownHundredsOfPostponedChecksDelayHistory`, `TestDamagedPendingCheckBlocksOnlyTheOtherBranch`, `TestSaveDoesNotRestoreACheckThatAnotherProcessHasConfirmed` | `TestPendingChecksOfEarlierReleasesAreIgnored` |
| `TestPendingChecksOfADeletedCheckpointAreDiscarded` | `TestDeletedCheckpointEndsTheAlarmOfAnAbandonedBranch` |
| `TestMinRoundHeaderExposesABranchWhoseCheckFails`, `TestCompleteForkChecksReportsAForkThatWasProvedBeforeTheCall` | `TestAttachedProofExposesABranchWhoseHistoryFails` |
| `TestMinRoundHeaderLeavesNoPendingCheck`, `TestCompleteForkChecksEndsAfterOneTimeout` | `TestLatestReadNeedsNoHistory` |
| `TestInheritedBranchCheckDoesNotDelayTheCheckOfARead`, `TestCompleteForkChecksConfirmsSlowChecks`, `TestCompleteForkChecksReportsAFork`, `TestReadWaitsForASlowBranchCheckThatCannotBePostponed`, `TestLateBranchCheckStillStopsTheClient` | `TestSlowProofPrecedesTheAnswer` |
| `TestHungEndpointDoesNotStallCompleteForkChecks`, `TestKnownHungEndpointStallsAForkCheckThatNoOtherCanConfirm`, `TestCompleteForkChecksAsksTheNextEndpointAfterAPrunedOne`, `TestFailedBranchCheckIsRepeatedAfterAFailover` | `TestAnotherEndpointSuppliesAWithheldProof` |
| `TestInvalidMinRoundHeaderRejectsOnlyItsEndpoint`, `TestForgedAnswerToARepeatedBranchCheckRaisesNoAlarm`, `TestAuthenticRoundOfAnotherHeightRaisesNoAlarm` | `TestForgedProofsRejectOnlyTheirEndpoint`, `TestFormat1ReadIsRefusedOnlyForAContradiction` |
| `TestNodeOfAnotherBranchServesNoRoundBeforeTheCheckpoint`, `TestKnownLoadBalancerHidesTheBranchOfARoundBeforeTheCheckpoint` | `TestOtherBranchServesNoRoundBeforeTheCheckpoint` |
| `TestLoadBalancerHidesNoBranchOfARoundAfterTheCheckpoint`, `TestCachedBranchCheckHidesNoForkFromAHistoryRead` | `TestOtherBranchServesNoRoundAfterTheCheckpoint` |
| `TestSubscribeAfterDeliversNoOtherBranchBeforeTheCheckpoint`, `TestMatchBeforeTheForkDoesNotReplaceTheBranchCheckOfASubscription` | `TestSubscriptionFromBeforeAForkDeliversNoOtherBranch` |
| `TestKnownRecentlyRetiredKeysRaiseAForkAlarm`, `TestRecentlyRetiredKeysThatContinueTheirChainProveAFork`, `TestBranchWithoutTheHandoverRaisesForkError` | `TestRecentlyRetiredKeysRaiseNoAlarm` |
| `TestUnansweredRefreshIsRepeated` | `TestOutageOfEveryEndpointAdmitsNoRetiredKeysAfterwards` |
| `TestStaleAnswerDoesNotDelayTheNextRefresh`, `TestKnownHungRefreshOutlastsAnOutage` | `TestHonestEndpointExposesRetiredKeysAfterItsOutage` |
| `TestCachedRoundNeedsHashLinksOnceItsCommitteeHasRetired` | `TestLaterCommitteeExposesAForgedCachedRound` |
| `TestHashLinksFromAStaleCheckpointEndWithItsCommittee` | `TestStaleCheckpointProvesItsOwnHistory` |
| `TestHashLinksOfAnotherEndpointAdmitNoForgedRound` | `TestProofOfAnotherEndpointAdmitsNoForgedRound` |
| `TestKnownRetiredKeysForgeAnOfflineBundle` | `TestRetiredKeysCannotForgeABundle` |
| `TestHashLinksOfManyPagesSurviveTimeoutsAndAreFetchedOnce` | `TestPastRoundNeedsOneProofHoweverOldItIs` |
| `TestSyncingEndpointServesRoundsBeforeTheCheckpoint`, `TestEndpointBehindTheCheckpointServesHistoryBesideAHungOne` | `TestLaggingEndpointServesHistoryWithTheProofOfAnother` |
| `TestHistoryReadSkipsAheadOfAPrunedCheckpoint` | `TestNodeThatStartedAtACheckpointProvesOlderOnesAfterItsBackfill` |
| `TestHistoryReadsAndBranchChecksLeaveAConnectionForTheLatestRound`, `TestSubscriptionsShareOneRepeatedBranchCheck`, `TestHungHistoryStopsNoReadWithAMatchingMinRoundHeader` | `TestHungHistoryLeavesAConnectionForTheLatestRound` |
| `TestKnownHistoryOnASaturatedLinkStopsALatestRead` | `TestHistoryOnASaturatedLinkStopsNoLatestRead` |
| `TestEndpointCannotHideANewerStaleLastPrice`, `TestDenialDoesNotConfirmACachedLastPrice`, `TestDenialDoesNotHideALastPriceWhoseProofFails`, `TestEndpointCannotDenyALastPrice` | `TestEndpointCannotHideOrDenyALastPrice` |
| `TestEndpointCannotHideThePriceOfALaterListing`, `TestDenialDoesNotHideAKnownLastPriceAfterAHandover` | `TestLastPriceIsFoundAcrossListings` |
| `TestProofOfALastPriceIsNotDownloadedAgain` | `TestLastPriceIsNotDownloadedAgain` |
| `TestLastPriceIsVerifiedAgainOnceItsCommitteeHasRetired` | `TestLaterCommitteeExposesAForgedCachedRound`, `TestLastPriceIsFoundAcrossListings` |
| `TestKnownFirstPagesOfAllPairsAndEndpointsRunConcurrently`, `TestLongProofOfALastPriceIsNotHedgedAndStartsWithASmallPage` | `TestLastPricesOfAllPairsShareASlowLink` |
| `TestKnownProbeRestoresAHungEndpointDuringTheFirstPage`, `TestHungFirstPageOfAProofIsHedged`, `TestKnownHungProofOfALastPriceOutlastsAShortDeadline` | `TestHungHistoryOfOneEndpointDelaysALastPriceByOneHedge` |
| `TestKnownSnapshotCallsADelistedPairUnknownWhileTheListOfPairsHangs`, `TestEndpointCannotDenyADelisting`, `TestLateDelistingsOfAnotherEndpointServeLaterReads` | `TestDelistingsNeedNoListOfPairs` |
| `TestKnownEarlyRoundIsFreshForANewClient` | `TestEarlyRoundIsFreshForANewClientOnlyAtItsDate` |
| `TestKnownRetiredKeysForgeHistoryIfNoEndpointShowsTheHandover` | `TestRetiredKeysAtEveryEndpointMisleadOnlyUntilTheRootExpires` |
| `TestKnownOnlyEndpointHidesNewRounds` | `TestOnlyEndpointHidesNewRoundsUntilItsRoundIsStale` |
| `TestHashLinksSpanEndpoints` | `TestPastRoundAndItsProofComeFromDifferentEndpoints` |
| `TestShortDeadlinesLinkARetiredTermOnASlowLink` | `TestShortDeadlinesReadARetiredTermOnASlowLink` |
| `TestLinkedCachedRoundNeedsNoRefresh` | `TestCachedRoundNeedsNoRefresh` |
| `TestReadsOfALinkedCachedRoundAdvanceAnAgingCheckpoint` | `TestReadsOfACachedRoundAdvanceAnAgingCheckpoint` |
| `TestShortProofsOfLastPricesRunConcurrently` | `TestLastPricesOfTwoPairsAreReadConcurrently` |
| `TestPendingHandoverRetiresTheCommittee` | `TestPendingHandoverRetiresACommitteeOfFormat1` |
| `TestSubscribeAfterTrustsOnlyItsParent` | `TestSubscribeAfterDeliversOnlySuccessorsOfItsParent` |
| `TestReadsDoNotShareAnHTTP2Connection` (transport_test.go) | The same name in `internal/apiclient` |
| `TestKeptHeadersAreBoundedAndRetainHandovers` (trust_test.go) | `TestRivalOfAnOldHandoverIsRefusedAfterManyRounds` (`chain/trust`). The caches are LRU caches of a fixed size |
| `TestPostponedChecksEvictOnlyAnsweredOnes` | No list exists. `TestOtherBranchServesNoPriceWithoutItsProof` shows that an unanswered check is never forgotten, because the checkpoint stays |
| `TestCommandWaitsForASlowForkCheck`, `TestPriceThatBecomesStaleDuringTheForkChecksIsReportedAsStale` (`internal/cli`) | `TestCommandWaitsForASlowProof`, `TestPriceThatBecomesStaleDuringItsProofIsReportedAsStale` |

## Changed expectations

No time limit was raised. These outcomes differ. An independent model-made review has checked each row.

| Fault | 9cdf2d5 | Now | Why |
|---|---|---|---|
| Keys that the checkpoint shows as retired sign another branch (four of five cases of `TestForkAcrossAHandoverIsDetected`, and `TestForkAtAHandoverThatANodeHoldsIsVerified` after the handover) | Alarm | Refusal, and the honest endpoint's answer | KP11 |
| Retired keys answer a stale checkpoint beside an honest endpoint | Alarm | The honest answer | The cross-check precedes the advance |
| The only endpoint lags behind the checkpoint, or lacks its leaves | Its history was accepted | `ErrUnavailable` | It has no proof. The tests add an endpoint with the proof, or the node's backfill |
| A replayed latest round | `ErrUnverifiable` | `ErrUnavailable` | Without `min_round`, an honest endpoint that lags sends the same bytes |
| Another process has saved a newer checkpoint of another branch, and no endpoint of this one can prove it | Alarm in a later process | No alarm | Nothing is pending. The test now gives this process an endpoint of that branch |
| An endpoint denies or misstates a last price or a delisting | An error, or the next endpoint | The right answer | Results and committees certify both |
| 1,000 concurrent reads of single rounds | 32 requests at once | 28, and one request to each other endpoint | Four slots belong to lists (CL205); the cross-check |

That review accepts each row, and adds three outcomes that the table lacked. The fifth row and the first of these are missed alarms: no process returns two branches, but two processes can.

| Fault | 9cdf2d5 | Now |
|---|---|---|
| A pending check of an earlier release would prove a fork | Alarm | It is ignored, so the upgrade needs `CompleteForkChecks` first |
| A load balancer forges only the first answer | Alarm | The honest price |
| `VerifyRoundJSON` gets another branch's round, whose proof no endpoint has | Alarm | `ErrUnverifiable` |

## Independent check

The same review read every test of the first table beside its replacement, and every changed assertion of the tests that kept their names. It restored these:

| Test | It had lost |
|---|---|
| `TestOtherBranchServesNoRoundAfterTheCheckpoint` | The alarm. Any error passed |
| `TestOtherBranchServesNoPriceWithoutItsProof`, `TestProofOfAnotherEndpointAdmitsNoForgedRound`, `TestForgedProofsRejectOnlyTheirEndpoint`, `TestRetiredKeysCannotCertifyLaterRounds` | The class of the error. The first and last now accept only `ErrUnverifiable` or `ErrUnavailable`, or a stream that is still retrying |
| `TestFailedSearchInFormat1KeepsItsProgress` (new) | The failed page of `TestProofOfALastPriceIsNotDownloadedAgain` |
| `TestSnapshotKnowsADelistingWithoutARequest` (new) | The snapshot of KE25's test, whose replacement reads through the client |

The commands' fixture has reports 10 bps apart instead of 100, since the wider ones give no firm price in format 2.
