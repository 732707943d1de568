
# Area: operations

# Notes of operator

## Changelog
- **Breaking:** validators speak peer protocol 3. Upgrade verifying programs, then gateways, and then all validators at an agreed time, as in [Upgrade to a new protocol version](docs/operations.md#upgrade-to-a-new-protocol-version). Homes and logs of every earlier release open unchanged.
- **Breaking:** `oracle override-lost-votes` is replaced by `oracle accept-data-loss --committee HASH`, which is sent to a running validator and is not stored. Update your runbooks from [Recovery](docs/recovery.md).
- A host move is stop, copy, start. `data/wal/moved` and the other marker files are ignored, and a copied home can launch at any time.
- A quorum that starts from old snapshots now resumes by itself, and truncates the later rounds. To keep those rounds, follow [Old snapshot or backup](docs/recovery.md#old-snapshot-or-backup).
- New: `oracle ok-to-stop` waits until a restart costs no round and no price. Use it instead of `oracle_quorum_margin_ratio`, by which a rolling restart could unprice most pairs.
- New: `doctor` has the check `restarts`. The new metrics are `oracle_incarnation`, `oracle_last_orphan_round`, `oracle_fence_round`, `oracle_fenced_weight`, `oracle_lost_through_round`, `oracle_needs_data_loss_acceptance` and `oracle_log_dropped_lines_total`. Load `alerts.yml` again for four new alerts.
- Fixed: a blocked or closed standard error stopped a node, which then ignored SIGTERM.
- Fixed: the documented backup omitted a `key.json` that is a symbolic link. If yours is one, repeat the backup.

## docs/api.md, /v1/status
`incarnation` is the round of the newest restart, and `last_orphan_round` the highest certified round that the node holds outside the chain. A validator adds `restart_round` during a restart, `fence_round` and `is_fenced` for its fence, and `lost_through_round` and `needs_data_loss_acceptance` after a loss of its log.

## docs/guarantees.md
Assumptions to add:
- A key runs in one process at a time. A member with two counts as faulty. (Delete "A copy of a validator can replace..." under Other limits.)
- No validator resumes from a snapshot of its memory.
Halts: replace the first four with "A third of the weight has lost its vote log. The network [waits for the operators](recovery.md#a-third-or-all-of-the-disks)." Delete the override from the table of wrong prices.
Limit to add: A restarted validator abstains on some pairs for its first seconds. Like an absent member, it uses the fault budget for those pairs.

## Glossary
| Home | A node's directory, with its configuration, key and data |
| Log | A validator's votes of the round in progress, in `data/wal/`. It is *lost* if it is missing, corrupt or of another key |

## docs/testing.md
`go test ./test -args -seeds N -first-seed S` repeats the random crash, disk-fault and rolling-restart tests on real processes. Every test in `test` records what each node serves, and fails on two values or a false `skipped`. `make upgrade` includes 9cdf2d5.

## Bugs and findings
blocked_log_pipe | fixed | A node queues its log, and drops lines instead of waiting ([logging](logging.md)). | `TestValidatorVotesAndExitsWhileItsLogCannotBeWritten` (`test`)
adoption bug 3 | fixed | The documented backup follows symbolic links, and fails if a target is missing. | `TestHomeBackupStartsAValidatorWithAPolicySeedsAndALinkedKey` (`test/operations`)
ST1 | fixed | A rolling restart waits for `oracle ok-to-stop` ([measurements](recovery-without-forensics.md)); KP14 can still cost prices in a round without spare weight. | `TestRollingRestartAndHostMoveLoseNoRoundAndNoPrice` (`test`), `TestStopLosesThePairsOnWhichAReadyMemberAbstains` (`internal/node`)
OP14 | fixed | The override is deleted. A restart abandons the interrupted round, so late votes for it have no effect. | `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`)
OP17 | fixed | A member that has lost its log never signs the interrupted round again, so it leaves no evidence. | `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`)
OP43 | fixed | The override is deleted. A restart continues above every lost vote, so new members need no second step. | `TestDiskFaultsAroundHandoversContradictNoAnswer` (`test`)
OP73 | fixed | The unused log of any release is intact, whenever it first starts. | `TestInitialLogOfTheFirstReleasesIsIntactAfterTheLaunchTime` (`internal/home`), `TestUpgradeOfHomesThatHaveNeverRun` (`test/operations`)
CO21 | fixed | A copied home launches at any time. If it is an old backup, the fence keeps it out of every earlier round. | `TestHomeThatIsFirstCopiedAfterTheLaunchTimeKeepsItsLog` (`internal/home`)
OP75, OP80 | fixed | A complete copy of a log is intact, whatever it overwrites. | `TestCopyOverAnotherLogIsIntactOnlyIfItIsComplete` (`internal/store/wal`)
OP81 | fixed | An old log is fenced like any other, so it can truncate history and cannot give a round two values. | `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` (`test`)
OP82 | fixed | The unused log of every release follows `storage.data_directory`. | `TestInitialLogOfTheFirstReleasesIsIntactAfterTheLaunchTime` (`internal/home`)
OP102 | fixed | The home on the old host is an old log, which is fenced like any other. | `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` (`test`)
OP122 | assumption | If a third of the weight is rolled back across a completed handover, some reachable member must know of it. Otherwise the run equals a power failure before the handover, and both committees publish. | `TestForkRaisesTheAlarmAndIsResolved`, `TestSnapshotsOfAllHomesLoseNoRoundOfTheGateway` (`test/operations`)
OP131 | fixed | A move needs no declaration. | `TestAQuorumMovesAfterACrashWhileTheOtherMemberIsDown` (`test/operations`)
OP135 | fixed | No log counts as a backup, so an upgrade waits only for a quorum. | `TestUpgradeWithAQuorumThatNeedsAValidatorFromACheckpoint` (`test/operations`)
OP201 | fixed | The override and overdue rounds are deleted. A restart needs no block that its members lack. | `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`)
OP230 | fixed | The override is deleted. A restart decides one base, whenever a member returns. | `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`), `TestIntactMembersKeepTheRoundsThatAQuorumOfSnapshotsHasTruncated` (`test`)
OP233 | fixed | Every signature binds its incarnation, so a certificate of a dropped branch has no effect. | `TestIntactMembersKeepTheRoundsThatAQuorumOfSnapshotsHasTruncated` (`test`)
OP234 | fixed | A log that names no key is at worst an old one, which is fenced like any other. | `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` (`test`)
OP235 | assumption | After an accepted loss, a round stays in the chain only if a responding member or a restore supplies it. Otherwise it is `unknown`, and never gets another value. | `TestAcceptedLossOfTheNewestRoundMakesItAnOrphan` (`test/operations`)
OP251 | fixed | The times of `key.json` no longer matter. | `TestAQuorumMovesAfterACrashWhileTheOtherMemberIsDown` (`test/operations`), `TestUpgradeWithAQuorumThatNeedsAValidatorFromACheckpoint` (`test/operations`)
KP19 | assumption | A key runs in one process at a time. A member with two counts as faulty, because a copy cannot tell a partitioned original from a stopped one. | `TestCopyOfARunningValidatorNeverSigns` (`test/operations`)
CO102 | assumption | A key runs in one process at a time. With two, a starting member that cannot dial the original keeps the first that connects, and reports each process to the other. | `TestRestartedMemberPrefersTheProcessAtTheSavedAddress`, `TestMemberThatMeetsTheCopyFirstKeepsOneProcessAndReportsBoth` (`internal/p2p`)

# Area: typescript

## Changelog (TypeScript SDK 0.3.0)
- It verifies formats 1 and 2, and proves each answer before it returns it. **Upgrade it before the network.** Programs and checkpoints need no change. Until the switch, past rounds of retired committees are `unavailable`.
- New: `getResult`, `getPriceWithin`, bounds on `Price`, `NoPriceError.reason` and `.result`, `UnknownError`, `TruncatedError`, `onTruncation`, `getTruncation`, `acknowledgeTruncation`, `UnsupportedFormatError`.
- Upgrade step: replace "pause a pair without a price" with the README's liquidation rule. `completeForkChecks` is no longer needed.
- It obeys `Retry-After`. Errors and `onEndpointError` omit the path of an endpoint's URL. A subscription starts although one of its pairs is delisted.
- A latest round below a verified one is `unavailable`, not `unverifiable`. The last price of a relisted pair covers only its current listing.
## Guarantees
- Assumption: when a client advances from a stale checkpoint, one honest, current endpoint answers within 1% of the checkpoint's age (0.5 to 2.5 s by default). Otherwise retired keys can mislead it until such an endpoint answers, which raises the fork alarm.
- Limit: leaked keys of a stale checkpoint's committee can raise the fork alarm. Keys that retired before the checkpoint cannot.
## Bugs (TypeScript side; the shared journal/bug-*.md files are not updated, except CL261)
CL42 | fixed | The checkpoint has no pending checks. | forks: "after an alarm ..."
CL70, KE15 | fixed in format 2 | Each answer is proven against the checkpoint. | forks: "no proxy hides the branch ..."
CL90, CL206 | fixed | No check is postponed. | history-proofs: "a hung proof ..."; upgrade: "a checkpoint with the pending checks ..."
CL120, CL131, forged latest price | fixed within the assumption above | A stale checkpoint advances only after the other endpoints were asked. | retired-keys.test.ts
CL205 | fixed for ranges | A slow latest read preempts its endpoint's ranges; single rounds and streams are not preempted. | transport: "ranges that saturate ..."
CL225, CL260, CL262 | fixed in format 2 | A last price takes 2 or 3 requests; one of format 1 still reads ranges. | last-price.test.ts
CL261 | fixed | The page queue is deleted. | history-proofs: "one lost request fails no other read"
KE20 | assumption | If every endpoint hides newer rounds, the bytes equal those of a halt. | none
KE25 | fixed for delistings in format 2 | A snapshot can still say unknown_pair for a format 1 delisting while no endpoint supplies the old committees within the hedge delay. | delistings.test.ts, upgrade.test.ts
KP11 | narrowed | See the limit above. | retired-keys: "keys that retired before the checkpoint ..."
ST3 | fixed | A read that outlasts its round reads a newer one. | freshness: "... outlast..."
Retry-After, key in URL, delisted pair in a request | fixed | See the changelog. | transport.test.ts; subscription: "a subscription starts although ..."

# Area: go-sdk

# Go SDK: nothing is on main

CL42, CL70, CL90, CL120, CL131, CL205, CL206, CL225, CL260, CL262, KE15, KE18, KE20, KE25, KP11 | open | Unchanged in Go. | the existing expected failures
Forged latest price, Retry-After, URL redaction, watch with a delisted pair, ST3 | open | Unchanged in Go. | none

## To land the branch
1. Serve /v1/history/*, /v1/orphans, `proof=true`, and `tree_size` (also on ranges).
2. Port the tests of client and cli; the memory hosts need history proofs. Test chain/trust, apiclient and failover.
   postponedchecks_test.go is deleted without a replacement. Add the review's reproduction.
3. Ask the other endpoints before a subscription, range or average treats a base as uncertified.
4. In format 1, a refused request for the checkpoint's round stops a latest read. TypeScript waits and goes on; settle one rule.
5. Rename and extend the lying-endpoint suite, and write the year benchmark, docs/sdk.md and the journal.

## Upgrade steps that the branch will need
- Price.TotalWeight is 0 in a past price whose committee is not loaded.
- A bundle whose signers have all retired by the auditor's format 2 checkpoint needs --url.
- On a format 1 network, rounds of retired committees are unavailable until the switch.
- Committees that the checkpoint shows as retired raise no fork alarm. FILE.pending is ignored, and FILE.committee is new.

## Existing client tests that fail on the branch, or exceed 4 s (causes not examined)
trust_test.go and transport_test.go do not compile.
TestAuditDetectsACertifiedButMiscomputedRound
TestAuthenticRoundOfAnotherHeightRaisesNoAlarm
TestAverageFailsOverFromALaggingEndpoint
TestAverageRetainsNoPaddingOfItsPages
TestAverageStatesItsGaps
TestBadArgumentsNameTheValue
TestBranchCheckAfterAFailedOneIsRepeated
TestBranchCheckIsRepeatedAfterARefusedCommittee
TestBranchOfAnInventedCommitteeRaisesNoAlarm
TestBranchWithoutTheHandoverRaisesForkError
TestBundleWithoutEarlyHandoversNeedsACheckpoint
TestBundlesAuditOfflineAndDetectTampering
TestCachedBranchCheckHidesNoForkFromAHistoryRead
TestCachedRoundNeedsHashLinksOnceItsCommitteeHasRetired
TestCheckpointDetectsEveryOtherBranch
TestCheckpointOfAConcurrentReadGetsABranchCheck
TestCheckpointOfFormat1IsMigrated
TestCheckpointResumesWithoutOldHandovers
TestCloseKeepsACheckOfAHeaderThatANewerSharedCheckpointSupersedes
TestCompleteForkChecksAsksTheNextEndpointAfterAPrunedOne
TestCompleteForkChecksConfirmsSlowChecks
TestCompleteForkChecksEndsAfterOneTimeout
TestCompleteForkChecksIncludesInheritedChecksWithoutANewRound
TestCompleteForkChecksReportsAFork
TestCompleteForkChecksReportsAForkThatWasProvedBeforeTheCall
TestConcurrentReadersFollowHandovers
TestConcurrentReadsOfARetiredTermSucceedOnASlowLink
TestDamagedCheckpointRaisesNoFork
TestDamagedPendingCheckBlocksOnlyTheOtherBranch
TestDecodingOneResponseAllocatesBoundedMemory
TestEndpointBehindTheCheckpointServesHistoryBesideAHungOne
TestEndpointCannotDenyADelisting
TestEndpointCannotDenyALastPrice
TestEndpointCannotHideANewerStaleLastPrice
TestEndpointCannotHideThePriceOfALaterListing
TestEndpointOfTheEarlierBranchConfirmsNoPendingCheck
TestEndpointThatCatchesUpDuringAnAverageIsNotUnverifiable
TestEndpointThatContradictsTheCheckpointServesNoPriceBeforeTheProof
TestEndpointWithALaterRoundIsNotBehindAPostponedCheck
TestEndpointWithoutTheCurrentTermIsUnavailableForRetiredOnes
TestEveryRootOfTrustExpires
TestFailedBranchCheckIsRepeatedAfterAFailover
TestFailedWriteOfAHandoverIsALocalError
TestFailoverFindsTheFreshEndpoint
TestFirstSnapshotKnowsTheDelistingsBeforeTheCheckpoint
TestForgedAnswerToARepeatedBranchCheckRaisesNoAlarm
TestForgedHandoversAreRejected
TestForgedPairHistoriesAreRejected
TestForgedRoundsAreRejected
TestForkAcrossAHandoverIsDetected
TestForkAgainstACheckpointOfFormat1SurvivesARestart
TestForkAtAHandoverThatANodeHoldsIsVerified
TestForkIsSavedIfNoFileCanBeCreated
TestForkStopsEveryReadOfTheClient
TestHashLinksFromAStaleCheckpointEndWithItsCommittee
TestHashLinksOfAnotherEndpointAdmitNoForgedRound
TestHashLinksOfManyPagesSurviveTimeoutsAndAreFetchedOnce
TestHashLinksSpanEndpoints
TestHistoryOfADelistedPairIsDelisted
TestHistoryReadSkipsAheadOfAPrunedCheckpoint
TestHistoryReadThatSkipsAheadNeedsItsBranchCheck
TestHistoryReadsAndBranchChecksLeaveAConnectionForTheLatestRound
TestHistoryReadsAreSharedAndBounded
TestHungEndpointBarelyDelaysACurrentOneThatFlagsItsRoundAsStale
TestHungEndpointDoesNotProlongAHalt
TestHungEndpointDoesNotStallCompleteForkChecks
TestHungFirstPageOfAProofIsHedged
TestHungHistoryStopsNoReadWithAMatchingMinRoundHeader
TestInheritedBranchCheckDoesNotDelayTheCheckOfARead
TestInvalidMinRoundHeaderRejectsOnlyItsEndpoint
TestKnownEndpointHidesItsBranch
TestKnownFirstPagesOfAllPairsAndEndpointsRunConcurrently
TestKnownHistoryOnASaturatedLinkStopsALatestRead
TestKnownHundredsOfPostponedChecksDelayHistory
TestKnownHungEndpointStallsAForkCheckThatNoOtherCanConfirm
TestKnownHungProofOfALastPriceOutlastsAShortDeadline
TestKnownHungRefreshOutlastsAnOutage
TestKnownLoadBalancerHidesTheBranchOfARoundBeforeTheCheckpoint
TestKnownProbeRestoresAHungEndpointDuringTheFirstPage
TestKnownRecentlyRetiredKeysRaiseAForkAlarm
TestKnownRetiredKeysForgeAnOfflineBundle
TestKnownRetiredKeysForgeHistoryIfNoEndpointShowsTheHandover
TestKnownSnapshotCallsADelistedPairUnknownWhileTheListOfPairsHangs
TestLastPriceIsVerifiedAgainOnceItsCommitteeHasRetired
TestLastPriceNeverRegresses
TestLateBranchCheckStillStopsTheClient
TestLateDelistingsOfAnotherEndpointServeLaterReads
TestLaterRefusalDoesNotReplaceAPostponedBranchCheck
TestLatestReadAsksOtherEndpointsForAnOverdueRound
TestLatestReadNeedsNoHistory
TestLatestReadsHedgePastHungEndpoints
TestLatestRoundIsNotOlderThanASubscriptionBeyondTheCheckpoint
TestLatestValueNeverRegresses
TestLinkedCachedRoundNeedsNoRefresh
TestLoadBalancerHidesNoBranchOfARoundAfterTheCheckpoint
TestLongProofOfALastPriceIsNotHedgedAndStartsWithASmallPage
TestLongRetiredKeysCannotAnswerForACurrentTime
TestLongRetiredKeysCannotBlockHonestHistory
TestLongRetiredKeysCannotStopAClient
TestLongRetiredKeysRaiseNoForkError
TestManyPostponedChecksDoNotStallHistory
TestMatchBeforeTheForkDoesNotReplaceTheBranchCheckOfASubscription
TestMinRoundHeaderExposesABranchWhoseCheckFails
TestMinRoundHeaderLeavesNoPendingCheck
TestMissingValuesHaveTypedErrors
TestNewViewsAndSubscriptionsSkipTheSupersededRoundOfLaggingEndpoints
TestNodeOfAnotherBranchServesNoRoundBeforeTheCheckpoint
TestNodeOfAnotherBranchThatRefusesTheCheckServesNoPrice
TestPageOfInflatedRoundsEndsAtItsByteLimit
TestPairBetweenTwoListingsIsDelisted
TestPairsAreReadableOnAGatewayThatStartedAfterADelisting
TestPairsShowPendingAndPastChanges
TestPendingChecksOfADeletedCheckpointAreDiscarded
TestPendingHandoverRetiresTheCommittee
TestPostponedBranchCheckOfATypeScriptCheckpointIsRepeated
TestPostponedBranchCheckOutlivesTheKeptHeaders
TestPostponedBranchCheckSurvivesARestart
TestPriceAtTimeIsThatOfTheNewestRound
TestProofOfALastPriceIsNotDownloadedAgain
TestReadAfterCloseStillDetectsALongerBranch
TestReadAfterCloseStillSavesAHandover
TestReadThatOutlastsItsAttemptIsRetried
TestReadWaitsForASlowBranchCheckThatCannotBePostponed
TestReadsOfALinkedCachedRoundAdvanceAnAgingCheckpoint
TestReadsReturnTheCertifiedValues
TestRecentAverageFailsOverFromAFirstPageWithOneOldRound
TestRecentlyRetiredKeysThatContinueTheirChainProveAFork
TestRefreshAtAPrunedEndpointHidesNoFork
TestRefusedBranchCheckDoesNotBlockLaterOnes
TestRefusedBranchCheckIsRepeated
TestReplacedCheckpointOfAnotherProcessGetsABranchCheck
TestRetiredKeysCannotAnswerForTheStartOfTheNextTerm
TestRetiredKeysCannotCertifyLaterRounds
TestRetiredKeysCannotForgeHistoryOfTheirTerm
TestRunningViewDoesNotWaitForTheTimeoutOfItsEndpoint
TestSaveDoesNotRestoreACheckThatAnotherProcessHasConfirmed
TestShortDeadlinesLinkARetiredTermOnASlowLink
TestShortDeadlinesReadHistoryInAHaltBesideAHungEndpoint
TestShortProofsOfLastPricesRunConcurrently
TestSilenceBeforeGenesisIsNotReported
TestSlowClockCannotAcceptAnOldPrice
TestSlowEndpointDelaysHistoryByOneTimeout
TestStaleAnswerDoesNotDelayTheNextRefresh
TestStaleCheckpointHidesNoRetirement
TestStaleRoundWithoutAPriceIsStale
TestSubscribeAfterAParentOfAnotherBranchRaisesAFork
TestSubscribeAfterDeliversNoOtherBranchBeforeTheCheckpoint
TestSubscribeAfterTrustsOnlyItsParent
TestSubscriptionFromTheLatestRoundReportsAHalt
TestSubscriptionFromTheLatestRoundSkipsTheBacklogOfAnEndpoint
TestSubscriptionInALaterTermAdvancesTheCheckpoint
TestSubscriptionLeavesAnEndpointThatFallsBehindGradually
TestSubscriptionLeavesDishonestEndpoints
TestSubscriptionReturnsToThePreferredEndpoint
TestSubscriptionSpansNodesWithPartsOfARetiredTerm
TestSubscriptionThatReplaysHistoryKeepsItsRootCurrent
TestSubscriptionsBoundTheirConnectsAndShareACommittee
TestSubscriptionsShareOneRepeatedBranchCheck
TestSyncingEndpointServesRoundsBeforeTheCheckpoint
TestUnansweredRefreshIsRepeated
TestUnchangedLatestRoundIsNotSentAgain
TestVerifiedRoundCannotBeReplacedOrReplayed
TestViewLearnsTheDelistingsBeforeItsCheckpoint
TestViewResumesOnAGatewayThatRestartedFromALaterCheckpoint
TestViewSkipsTheBacklogOfASlowEndpoint
TestViewThatFailsOverToAnotherBranchReturnsNoneOfItsRounds

# Area: protocol

# protocol

## Changelog
- A started validator is fenced out of the round in progress. If that leaves no quorum, the committee restarts by itself in the next due round, and the interrupted rounds are `unknown`. The override and the confirmation of overdue rounds are gone.
- A pending committee takes over only if the handover round approves it again. Members do that automatically if a quorum of it follows the chain and is unfenced.

## Assumptions and limits
- A member with an old or lost log counts as faulty if its clock is behind that of its earlier process. Beside Byzantine members, rolled-back and Byzantine weight together stay below a third.
- If a third rolls back or accepts a loss across a completed handover, and nobody who knows of it is reachable, two committees can publish.
- A base whose certificate no reachable node holds stays `unknown`. A member whose clock is over twice `max_clock_skew` behind does not vote.
- Two processes that keep running with one key count as faulty. A new committee that stops after its second approval halts the chain.

## Glossary
instance, stamp, horizon, fence, restart, incarnation, ballot, base: defined in docs/protocol.md, "Fence and restarts".

## Bugs (journal/bug-*.md are NOT updated)
KP1 | assumption | Lost logs on a third need accept-data-loss; seed 2100 is late after it | TestFixedSeeds
KP3, OP81, OP102, OP234 | open (built, not confirmed) | The fence gave one value per round in 5,000 seeds, but has no scripted test or review | TestFixedSeeds
KE16, OP235 | open (built, not confirmed) | The round becomes an orphan and `unknown`; truncation ran once | TestFixedSeeds
OP122 | assumption | Rollback across a handover | none
KP9, KE19 | assumption | Unchanged: a halt of 14 days looks like isolation beside leaked keys | existing
KP10 | assumption | Narrowed to a stop after the second approval | TestChangeToAStoppedQuorumIsDropped
KP19 | assumption | A copy is fenced only in the instance of its start | TestCopyOfAPartitionedMemberSignsNoConflictingCommit

## Remaining work, in order
1. internal/node's driver must apply Output.Truncation and Output.Certificates. replica/history.go must use store.LoadTip: a format 1 chain of over 120 rounds now gives a tip without history, so its upgrade halts.
2. REGRESSION: the fence after a forward clock step over 1 s loses rounds (sim: clockreadings, clockstep, fastclocks tests; replica: TestStepOfAllClocks...). The cause is inferred, not traced. Idea: fence again only for a step that can invalidate the start's horizon.
3. Recovery violations, untraced: `oracle-sim trace SEED --members 0` for 381, 2100, 3166, 4977 (a late round) and 3833 (a HALT).
4. Other failing tests, untriaged. Panics end the sim and replica packages early, so more may fail. Some date from format 2's larger reveals.
   broadcast: 3 tests. sim: CheckerReportsRunsBeyondTheAssumptions, FalseAnnouncementsCannot..., FaultyMembersCannotSelectTheCountedReveals, ReturningMemberJoins..., PulseAfterTheOwnCommit..., NeededMemberCatchesUp600..., FaultyMembersCannotKeepARestartedMemberPassive. replica: FetchedDocument..., ConflictingVotes..., PowerLossOfEveryNodeAtEachStepOfAHandover, DepartingMembersRetire..., WeightsOfARound... (lockstepNetwork starts at round 1's sample time, and so is fenced). adversary: 5 tests. oracle-sim: TestKnownSlowEntriesFailAnHonestLeader.
5. signing/format1.go has no passing test. Record 9cdf2d5's log writes, and rewrite replica/upgrade_test.go.
6. Unit tests of package restart and the new signing files; scripted scenarios (power loss timing, rolling restarts, 1 s periods, truncation, 120 members); the deleted override schedules; `make long mutate`; an exhaustive check of the base rule; docs/tuning.md; a review by someone else.
7. Decide on CHECK.md's rule 3 after item 4: a restart of a needed member in mid-round loses that round.

# Area: lab

# Notes of lab

## Changelog
- `examples/liquidator` liquidates an account that is insolvent at every price within its bounds. Upgrade step: an engine that skips accounts with an unpriced position should adopt the rule in docs/sdk.md. In the example's package, `Round.Prices` is now `Round.Quotes` (`engine.NewRound`), opening and true prices are `float64`, and `UnpricedCount` is `UnboundedCount`.
- The devnet and all scenarios run default validators. Upgrade step: delete `widen_thin_pairs` from scenario files. The devnet prints `N/400 pairs firm, M bounded` (README.md line 17 needs a real line).
- `oracle-lab` counts missed liquidations in every scheduled round, with or without a price, and rounds with clocks up to 15 s off are due. report.json gains `firm_fraction`, `bounded_fraction`, `wrong_prices`, `wrong_bounds` and `liquidations` (also per fault), `bounds_miss_bps`, `staleness_ms`, `remargin_ms`, `restarts` and `format_1_rounds`. Scenarios gain the fault `upgrade`, with `--old-oracle`. Check an older history with the release that recorded it.
- `oracle-check` verifies both formats, and has the rows `history` and `bounds`.

## Assumption
The liquidation rule assumes that collateral without an upper bound is worth at most twice its last one.

## Glossary
- **Bounded** (lab): a result that is firm, or has bounds at most 5% apart with evidence at most 4 minutes old.
- **Staleness**: the age of a pair's newest usable result at a client, over all instants.

## Findings
- The lab counts no miss without a price, and drops skewed rounds | fixed | Both now count | TestInsolventAccountIsMissedInEachRoundWithoutAUsableResult, TestMutatedHistories ("clocks 30 periods apart")

## Ambiguities in docs/formats.md
1. "Reports that support L": say that L is the majority's value, before the quorum step and before encoding.
2. `last_priced_round` counts an uncertified base as priced, although that round is `unknown` and JSON withholds its results.
3. The restart vote on a format 1 base uses format 2's tag and scope.
4. `next_round` of a 410 when the next chain round is an uncertified base (the check accepts either).

## Remaining
- Restart handling in both judges is tested only on constructed records; the check's path for a served uncertified base only by the vector's certificate. The lab's secrecy check does not separate incarnations at one height. Both judges report a served round that a restart orphans as a `durability` violation, also after a third of the disks is lost.
- Unchanged limits that will probably fail with default validators and honest counting: `no_price_fraction`/`no_price_rounds` in the five former widen_thin_pairs scenarios, `missed_liquidations = 0` in market scenarios, and the check's `coverage`, `warm-up` and `cold-start` (99.9% firm). The check's `abstention` row forbids any estimate with one live vendor.
- test/operations/devnet_test.go accepts any firm and bounded count: require a bounded floor once fusion lands.
