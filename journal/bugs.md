# Bugs

Every bug that was known at 4f00945 or found since. Its journal file has the finder, the cause, the attempts and the cost.
An open bug's test is an expected failure: it passes while the bug shows, and fails once it no longer does.

## Open, in whole or in part

| ID and journal file | Bug | State | Test |
|---|---|---|---|
| [CL40](bug-CL40-pending-checks-stop-commands.md) | Pending fork checks accumulated until every command failed | partly fixed. Short-lived TypeScript processes on a slow link may still accumulate checks; that is not reproduced. | `TestCompleteForkChecksConfirmsSlowChecks`, `TestReadWaitsForASlowBranchCheckThatCannotBePostponed`, `TestSaveDoesNotRestoreACheckThatAnotherProcessHasConfirmed` (`client`) |
| [CL42](bug-CL42-pending-check-repeats-fork.md) | A pending check repeated the alarm after the recovery from a fork | partly fixed. After a fork, the user must delete the `pending` field of a TypeScript checkpoint. | `TestPendingChecksOfADeletedCheckpointAreDiscarded` (`client`) |
| [CO21](bug-CO21-late-launch-from-copied-homes.md) | a late launch from copied homes halts | no fix possible. If a third of the homes are copied after round 1 was due and before their first start, the launch needs an override at round 0. | `TestKnownHomeThatIsFirstCopiedAfterTheLaunchTimeLosesItsLog` (`internal/home`) |
| [CO40](bug-CO40-refusal-counts-as-acceptance.md) | a refused copy still takes over on slow links | open. A refused copy of a validator can take over when the original restarts. | none yet |
| [CO41](bug-CO41-revoke-after-lost-log.md) | `revoke` succeeds falsely after a lost log | open. After a lost vote log, a revoked approval can still count in the round in progress. | none yet |
| [KE12](bug-KE12-early-round-looks-fresh.md) | A round that was certified early later looked fresh to the SDKs | partly fixed. A client and a node that both first see such a round at its date still take its old prices for fresh. | `TestRoundThatWasVerifiedEarlyIsStaleAtItsSampleTime`, `TestKnownEarlyRoundIsFreshForANewClient` (`client`); "a round that was verified an hour early ..." (`sdk/typescript/test/freshness.test.ts`) |
| [KE13](bug-KE13-wiped-gateway-with-slow-clock.md) | a wiped gateway with a slow clock served an older round as fresh | partly fixed. In the first 30 s of a network with a period below 30 s, a wiped gateway with a slow clock and lagging upstreams can still serve an older round as fresh. | `TestWipedGatewayWithASlowClockServesALaggingUpstreamAsStale` (`internal/gateway`), `TestKnownGatewayWhoseClockPrecedesTheLaunchServesALaggingUpstreamAsFresh` (`internal/gateway`) |
| [KE14](bug-KE14-forged-run-stays-served.md) | a stored run of forged rounds stayed served, and could not be repaired | partly fixed. Forged rounds that release 0fe89c5 stored in a repair are served until the scrub reaches them; `oracle restore` scans a validator at once. | `TestStoredRunOfExpiredKeysIsReplaced` (`internal/store`), `TestKnownForgedRunIsServedUntilTheScrubReachesIt` (`internal/store`) |
| [KE15](bug-KE15-missed-fork-alarm.md) | Both SDKs could miss or forget a fork alarm | partly fixed. After a real fork, an endpoint that refuses, delays or lies in the fork check can still serve the other branch's price. | `TestPostponedBranchCheckSurvivesARestart`, `TestRefusedBranchCheckDoesNotBlockLaterOnes`, `TestCheckpointOfAConcurrentReadGetsABranchCheck`, `TestForkIsSavedIfNoFileCanBeCreated`, `TestKnownEndpointHidesItsBranch` (`client`); "an exported checkpoint keeps a branch check ..." (`sdk/typescript/test/forks.test.ts`) |
| [KE16](bug-KE16-override-drops-a-round.md) | an override can drop a certified round | partly fixed. An override still forks the chain if a later round is held only by nodes or clients that it cannot ask. | `TestLaterRoundOfAPeerRefusesTheOverride` (`internal/protocol/replica`), `TestOverrideIsRefusedUnlessEveryURLAnswersWithoutALaterRound` (`internal/node`), `TestTrustOfAnExpiredRootEndsWithTheFirstCurrentRound` (`internal/node`), `TestKnownOverrideDropsARoundThatNoReachableNodeHolds` (`internal/protocol/replica`) |
| [KE18](bug-KE18-retired-keys-answer-by-time.md) | Retired keys answered reads by time beyond their term | partly fixed. Leaked keys of a retired quorum can still forge rounds of their own term. | `TestRetiredKeysCannotAnswerForTheStartOfTheNextTerm`, `TestKnownRetiredKeysForgeHistoryOfTheirTerm` (`client`); "retired keys cannot answer ..." (`sdk/typescript/test/forks.test.ts`) |
| [KE19](bug-KE19-halt-of-14-days.md) | after a halt of 14 days, validators exit and gateways stop following | no fix possible. After a halt or outage of 14 days, each node needs a new checkpoint or `--trust-expired-checkpoint`. | `TestKnownGatewayDoesNotResumeAfterAHaltBeyondTheAgeLimit` (`internal/gateway`) |
| [KE24](bug-KE24-stream-abstentions.md) | streams and outages cause abstentions | open. One hung connection of a stream expires all its quotes for up to 10 s, and a depeg or restart while a rate has one vendor can unprice the converted pairs. | expected failure: `TestKnownHungConnectionDelaysTheHeartbeatOfTheOthers` (`internal/feed/stream`) |
| [KE25](bug-KE25-smaller-status-errors.md) | smaller status errors | partly fixed. A Go snapshot can call a delisted pair unlisted, and a gateway's alert for unpriced pairs fires on holidays. | `TestReadAfterAHaltDoesNotShareAnEarlierStaleAnswer`, `TestViewLearnsTheDelistingsBeforeItsCheckpoint`; expected failure: `TestKnownSnapshotCallsADelistedPairUnknown` (`client`) |
| [KP1](bug-KP1-lost-votes-on-a-third.md) | lost votes on a third of the weight halt the chain | no fix possible. If a third of the weight loses its vote log, the network waits until operators override. | `TestKnownLostLogsOnAThirdHaltTheChain` (`internal/protocol/replica`), `TestRoundsStoredWithoutTheLogRepeatTheCount` (`internal/protocol/recovery`) |
| [KP2](bug-KP2-early-round.md) | a round that was certified early later looks fresh | partly fixed. If a quorum's clocks are ahead together, the chain halts until that round's time, and a node that first receives the round then serves it as fresh. | `TestRoundThatArrivedAnHourEarlyIsNeverServedAsFresh`; expected failure: `TestKnownEarlyRoundLooksFreshToANodeThatReceivesItLate` (`internal/api`) |
| [KP3](bug-KP3-old-copy-of-the-log.md) | an old copy of the vote log looks intact | partly fixed. Old logs on a third of the weight can still fork the chain if they come from a disk snapshot, or if no validator with a later round answers within two periods. | `TestOldLogsOnAQuorumWaitForTheIntactMember` (`internal/protocol/replica`), `TestRestoredRoundsRevealAnOldLog` (`internal/protocol/replica`), `TestCopiedLogsOfAllMembersNeedNoOverride` (`internal/protocol/replica`), `TestKnownOldLogsOnAQuorumForkWhileTheIntactMemberIsStopped` (`internal/protocol/replica`) |
| [KP4](bug-KP4-unpriced-round-after-outage.md) | the first round after an outage has no price | partly fixed. If honest members of at most a third of the weight committed before the outage ended, and the quorum needs them, that one round has no prices and can take half a period. | `TestFaultyTicksCannotSplitTheCommitsAfterAnOutage`, `TestPulseOfASkippedRoundCannotCauseNoPrice`, and the expected failure `TestCommitsOfAMinorityDuringAnOutageCostNoPrices` (`internal/faulttest/sim`) |
| [KP5](bug-KP5-light-member-excluded-at-handover.md) | a timely light member is excluded during a committee change | partly fixed. By calculation, a flood can still keep a light new member out of its first round if the next committee is much larger than the current one; that case was never run, and has no test. | `TestLightNewMemberCountsInItsFirstRoundAt8000Pairs` (`internal/faulttest/sim`, with `-long`) |
| [KP6, KP7, KP8, KP10, KP12, KP13, KP14, KP15, KP16, KP17, KP21, KE20](bug-KP6-protocol-limits.md) | late, skipped or unpriced rounds, a halted handover, and exhausted connections | open. Floods, withheld reveals, lagging members and short periods delay or unprice rounds, and a handover halts if the new quorum stops. | only `TestKnownOnlyEndpointHidesNewRounds` (`client`), for KE20 |
| [KP9](bug-KP9-exit-after-a-long-outage.md) | a validator exits after an outage of over 14 days | no fix possible. After a halt or a clock step of over 14 days, operators must renew the checkpoint or start once with `--trust-expired-checkpoint`. | `TestKnownValidatorExitsAfterAnOutageOfOver14Days` (`internal/node`), `TestTrustOfAnExpiredRootEndsWithTheFirstCurrentRound` (`internal/node`) |
| [KP11](bug-KP11-retired-keys-raise-alarm.md) | Leaked keys of a recently retired quorum raise the fork alarm | no fix possible. For 14 days, leaked keys of a retired quorum can stop a client or gateway with a fork alarm. | `TestKnownRecentlyRetiredKeysRaiseAForkAlarm` (`client`) |
| [KP19](bug-KP19-copy-replaces-the-original.md) | a copy of a validator replaces a paused or partitioned original | open. If two processes run with one key and cannot reach the same peers, both can sign, and the member counts as faulty. | `TestKnownCopyOfAPartitionedMemberSignsAConflictingCommit` (`internal/protocol/replica`) |
| [OP14](bug-OP14-late-answer-undoes-override.md) | two halts after an override | partly fixed. If a silent member returns at the moment at which the overridden members finalize a new seal, the chain can still halt; `wait_reason` says so, and the manual has the remedy. | `TestOverrideAtEachStepResumesWithoutForkOrEvidence` (`internal/protocol/replica`), `TestPausedMemberNeitherForksNorHaltsAnOverride` (`internal/protocol/replica`), `TestKnownOldSealThatArrivesDuringTheFinalizationOfANewOneHaltsTheChain` (`internal/protocol/replica`) |
| [OP17](bug-OP17-override-creates-evidence.md) | a recovery left evidence against honest members | partly fixed. A member that is silent for two periods and returns during the overridden round can still report evidence against the overridden ones. | `TestOverrideAtEachStepResumesWithoutForkOrEvidence` (`internal/protocol/replica`), `TestRepeatedConflictDoesNotExcludeAPardonedMemberAgain` (`internal/protocol/consensus`), `TestKnownMemberThatReturnsDuringTheOverriddenRoundReportsEvidence` (`internal/protocol/replica`) |
| [OP41](bug-OP41-backup-holds-the-log.md) | the documented backup held the vote log of a renamed data directory | partly fixed. A quorum that is restored from backups with `wal/` still votes below its checkpoints, and forks the chain. | none of its own. `TestKnownOldLogsOnAQuorumForkWhileTheIntactMemberIsStopped` (`internal/protocol/replica`) shows the fork of old logs, without a checkpoint |
| [OP43](bug-OP43-override-before-handover.md) | an override of a handover round gives one round, and the network halts again | open. If the overridden round is a handover, members of the new committee that lost their votes may need a second override. | none of its own. `TestKnownLostLogsOnAThirdHaltTheChain` (`internal/protocol/replica`) shows the halt, without a handover |
| [SO1, SO2, SO3, SO7, SO8, SO9a, SO13, SO20, SO21, SO23, SO27, SO28, KE1, KE2, KE3, KE4, KE5, KE6, KE7, KE8, KE9, KE10, KE11, KE21, KE22, KE23](bug-SO1-price-guard.md) | frozen, halted, late or wide quotes set wrong prices, and healthy pairs lack one | open. Frozen quotes can be certified, such as 100 for a true 80. | no expected-failure tests yet; 72c5ab3 has cases for most KE entries, in `internal/feed/known_prices_test.go` |
| [SO16b](bug-SO16b-kraken-size-changes.md) | Kraken's ticker may omit changes of size | open. If Kraken sends no ticker for a change of size, which is unverified, a stablecoin with a constant price has no vote there. | expected failure: `TestKnownKrakenTickerWithoutSizeChangesShowsNoActivity` (`internal/feed/stream`) |

## Fixed

| ID and journal file | Bug | State | Test |
|---|---|---|---|
| [CL1](bug-CL1-view-replays-backlog.md) | A TypeScript view replayed its backlog | fixed | "a view skips ..." and "waitForRound reads the socket ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL2](bug-CL2-command-waits-for-lock.md) | A command printed a stale price as fresh after its checkpoint write | fixed | `TestCommandsCheckTheAgeAfterABoundedCheckpointWrite` (`internal/cli`) |
| [CL3](bug-CL3-shared-refusal.md) | A published round was reported as not published | fixed | `TestReadOfAPublishedRoundDoesNotShareAnEarlierRefusal` (`client`); "a read of a published round shares no earlier refusal ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL4](bug-CL4-ambiguous-json.md) | An audit bundle with a forged price verified | fixed | `TestVerifyRoundJSONRejectsAmbiguousDocuments` (`client`) |
| [CL5](bug-CL5-damaged-checkpoint.md) | One flipped bit in a checkpoint raised a fork alarm | fixed | `TestDamagedCheckpointRaisesNoFork` (`client`); "a damaged checkpoint raises no fork" (`sdk/typescript/test/forks.test.ts`) |
| [CL6](bug-CL6-slow-clock-failover.md) | A slow clock kept a view on a paused gateway | fixed | `TestSlowClockDoesNotDelayAFailover` (`client`); "a slow clock does not keep ..." (`sdk/typescript/test/subscription.test.ts`) |
| [CL7](bug-CL7-stalled-average.md) | An endpoint stalled a Go average | fixed | `TestShortPagesEarnAnAverageNoLongerAttempt` (`client`) |
| [CL8, OP16](bug-CL8-first-round-cannot-be-audited.md) | the round after a gateway's checkpoint could not be exported or audited | fixed | `TestGatewayServesTheRoundOfItsCheckpointAndAuditsTheNext` (`internal/gateway`) |
| [CL9](bug-CL9-fork-across-handover.md) | Neither SDK detected a fork across a handover | fixed | `TestForkAcrossAHandoverIsDetected` (`client`); "a fork is detected if ..." (`sdk/typescript/test/forks.test.ts`) |
| [CL10](bug-CL10-subscriber-expires.md) | A client expired while its subscription replayed history | fixed | `TestSubscriptionThatReplaysHistoryKeepsItsRootCurrent` (`client`); "a subscription that replays history ..." (`sdk/typescript/test/subscription.test.ts`) |
| [CL11](bug-CL11-view-ends-on-bad-answer.md) | One malformed answer ended a TypeScript view | fixed | "a view retries after a malformed first answer" (`sdk/typescript/test/subscription.test.ts`) |
| [CL12](bug-CL12-lagging-is-unverifiable.md) | A lagging gateway was reported as unverifiable | fixed | `TestEndpointThatCatchesUpDuringAnAverageIsNotUnverifiable` (`client`); "a lagging endpoint is unavailable ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL13](bug-CL13-view-stops-on-delisted-pair.md) | A TypeScript view stopped on a gateway that did not know a delisted pair | fixed | "a subscription omits a delisted pair ..." (`sdk/typescript/test/subscription.test.ts`) |
| [CL14](bug-CL14-dead-idle-connections.md) | Dead idle connections stopped latest reads for 95 s | fixed | `TestDeadIdleConnectionsFailOnlyOneRead` (`client`) |
| [CL15](bug-CL15-last-price-unverifiable.md) | TypeScript's last price blamed healthy gateways | fixed | "a pair that gets its price back ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL16](bug-CL16-view-behind-client.md) | A view returned an older latest round than its client | fixed | `TestViewIsNotBehindALatestReadOfItsClient`, `TestWaitForRoundReturnsNoSupersededRound` (`client`); "a view of ... is not behind a latest read" (`sdk/typescript/test/freshness.test.ts`) |
| [CL17](bug-CL17-stream-stays-on-lagging-gateway.md) | Streams stayed on a gateway that was 10 s behind | fixed | `TestSubscriptionLeavesAnEndpointThatFallsBehindGradually` (`client`); "a subscription leaves an endpoint that keeps it behind ..." (`sdk/typescript/test/subscription.test.ts`) |
| [CL18](bug-CL18-average-retains-memory.md) | An endpoint made a Go average retain gigabytes | fixed | `TestAverageRetainsNoPaddingOfItsPages` (`client`) |
| [CL19](bug-CL19-paced-history.md) | A slow endpoint delayed history in proportion to the rounds | fixed | `TestSlowEndpointDelaysHistoryByOneTimeout` (`client`); "a short page is returned only if ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL20](bug-CL20-watch-ignores-signals.md) | `oracle watch` ignored signals while its consumer did not read | fixed | `TestWatchEndsOnASignalWhileItsOutputIsBlocked` (`internal/cli`) |
| [CL21](bug-CL21-incomplete-delistings.md) | Both SDKs cached an incomplete list of delistings | fixed | `TestLateDelistingsOfAnotherEndpointServeLaterReads` (`client`); "an endpoint that failed to report its delistings ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL22](bug-CL22-octal-round-flags.md) | Round flags with a leading zero were octal | fixed | `TestRoundFlagsAreDecimal` (`internal/cli`) |
| [CL23](bug-CL23-stale-recent-average.md) | A recent average succeeded on a round that had become stale | fixed | `TestRecentAverageThatBecomesStaleDuringTheReadFails` (`client`); "a recent average that becomes stale ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL24](bug-CL24-delisted-is-unknown.md) | History and watch called a delisted pair unknown | fixed | `TestHistoryOfADelistedPairIsDelisted` (`client`); `TestPairThatWasAddedAndRemovedIsDelistedInEveryCommand` (`internal/cli`) |
| [CL25](bug-CL25-subscribe-after-other-branch.md) | `SubscribeAfter` ignored a parent of another branch | fixed | `TestSubscribeAfterAParentOfAnotherBranchRaisesAFork` (`client`) |
| [CL26](bug-CL26-failed-output.md) | Text output that could not be written gave status 0 | fixed | `TestFailedOutputFailsTheCommand` (`internal/cli`) |
| [CL27](bug-CL27-slow-disk-expires-checkpoint.md) | On a slow disk the commands' checkpoint expired in use | fixed | `TestCommandCompletesASlowCheckpointWriteAfterItsOutput` (`internal/cli`) |
| [CL41](bug-CL41-view-returns-held-round.md) | TypeScript waitForRound returned a superseded round after a blocked event loop | fixed | "waitForRound waits for the next connection ...", "the backlog of a failed connection ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL43](bug-CL43-inherited-check-hides-fork.md) | An inherited fork check used up the wait of the read | fixed | `TestInheritedBranchCheckDoesNotDelayTheCheckOfARead` (`client`) |
| [CL44](bug-CL44-commands-cancel-fork-check.md) | No command completed a slow fork check | fixed | `TestCommandWaitsForASlowForkCheck` (`internal/cli`), `TestCompleteForkChecksReportsAFork` (`client`) |
| [CO1](bug-CO1-crash-after-handover-loses-addresses.md) | a crash just after a handover halts the chain, because the new members have lost each other's addresses | fixed | `TestAddressIsSavedBeforeItIsDialed`, `TestFormerMemberSuppliesTheAddressesOfTheMesh` (`internal/p2p`) |
| [CO2](bug-CO2-joining-node-stays-isolated.md) | a joining node catches up from retired genesis members, and then stays isolated | fixed | `TestFormerMemberSuppliesTheAddressesOfTheMesh` (`internal/p2p`) |
| [CO3, HI5](bug-CO3-wiped-member-is-rate-limited.md) | a wiped member catches up at 32 KiB/s per peer | fixed | `TestReconnectedPeerFetchesTheHistoryAgainOnceAnHour` (`internal/protocol/blocksync`) |
| [CO4, HI3, OP3, OP29](bug-CO4-approval-counts-hung-members.md) | validators approve a committee of hung members while they report the approval as withheld | fixed | `TestApprovalWaitsForPausedMembersOfTheNewCommittee`, `TestMemberThatAnswersFromFarBehindIsNotFollowing` (`internal/protocol/replica`) |
| [CO5](bug-CO5-outsider-statuses-exhaust-memory.md) | peers without a member key make a validator retain over 1 GB | fixed | `TestOnlyHistoryRepliesExceedTheMessageLimit` (`internal/node`), `TestStatusWithOversizedSubscriptionsIsDropped` (`internal/protocol/replica`) |
| [CO6](bug-CO6-handshake-limit-is-bypassed.md) | concurrent handshakes bypass the limit per address | fixed | `TestConcurrentHandshakesAreAllCharged` (`internal/p2p`) |
| [CO7](bug-CO7-outsiders-displace-member-sync.md) | outsiders' empty sync requests make a validator drop its members' requests | fixed | `TestOutsiderJobsDoNotDisplaceTheJobOfAMember`, `TestMeshAndOutsiderJobsAlternate` (`internal/node`) |
| [CO8](bug-CO8-idle-outsiders-block-bootstrap.md) | idle outsider connections keep a validator from starting from its checkpoint | fixed | `TestIdleOutsidersDoNotDelayTheBootstrap` (`internal/node`) |
| [CO9, OP7](bug-CO9-launch-with-data-directory.md) | a network did not launch with `storage.data_directory` | fixed | `TestInitialLogMovesToTheConfiguredDataDirectoryOnce` (`internal/home`) |
| [CO11](bug-CO11-expired-pulse-stalls-quorum.md) | a restored quorum publishes nothing for 35 s, and skips a round that is due after the outage | fixed | `TestReturningMemberJoinsTheCommitsOfAStalledRound`, `TestPulseAfterTheOwnCommitDoesNotStopTheTicks` (`internal/faulttest/sim`) |
| [CO12](bug-CO12-restored-committee-has-no-addresses.md) | after the loss of all data directories, a committee without a genesis member never connects | fixed | `TestAddressesOutliveTheLossOfTheAddressFile` (`internal/p2p`), `TestWaitReasonNamesMembersWithoutAnAddress` (`internal/node`) |
| [CO13](bug-CO13-member-erases-transcripts.md) | a faulty member kept every honest node from storing a transcript | fixed | `TestVoterKeepsTheTranscriptOfASyncedRound` (`internal/faulttest/sim`), `TestTranscriptOfACertifiedRoundNeedsItsSealAndCountedReveals` (`internal/protocol/pool`) |
| [CO14](bug-CO14-damaged-watermark-hides-damage.md) | a log with a damaged slot and watermark passed as intact | fixed | `TestDamagedWatermarkDoesNotHideADamagedSlot` (`internal/store/wal`) |
| [CO15](bug-CO15-stalled-connection-is-never-redialed.md) | a connection that a proxy stops forwarding is never redialed | fixed | `TestConnectionWithAnUnansweredPingIsClosed` (`internal/p2p`) |
| [CO16](bug-CO16-outsider-hides-last-round.md) | one outsider keeps a validator that restarts without a quorum from serving its last round | fixed | `TestFetchingEndsWithTheTimeoutOfTheOnlyClaimant` (`internal/protocol/blocksync`), `TestFetchWithoutProgressDoesNotHideTheLatestRound` (`internal/node`) |
| [CO17](bug-CO17-early-sample.md) | a round that starts early has no price for any pair | fixed | `TestSampleThatComesEarlyHasAPrice` (`internal/feed`) |
| [CO18](bug-CO18-one-address-discards-the-file.md) | one member's address invalidates every node's address file | fixed | `TestOneBadAddressDoesNotDiscardTheSavedOthers`, `TestUnreadableAddressFileIsNotReplaced` (`internal/p2p`) |
| [CO19](bug-CO19-slow-source-after-pause.md) | after a pause, one slow source blocks the protocol loop | fixed | `TestSourceThatCannotAnswerInTimeIsNotAwaitedAfterAPause` (`internal/feed`) |
| [CO20](bug-CO20-repeated-commit-suppresses-evidence.md) | an equivocating member suppressed the evidence against it | fixed | `TestCommitWithASecondSignatureDoesNotHideAConflict` (`internal/protocol/pool`) |
| [CO22](bug-CO22-host-move-delays-quorum.md) | a quorum that needed one moved member waited two periods | fixed | `TestOneCopiedLogDoesNotDelayABareQuorum` (`internal/protocol/replica`) |
| [DA1](bug-DA1-prices-after-lost-disk.md) | old prices stay in full color on a node without rounds | fixed | "a node that has lost its rounds shows no earlier prices" (`sdk/typescript/test/dashboard`) |
| [DA2](bug-DA2-chart-after-checkpoint.md) | the chart is empty after a start from a checkpoint | fixed | "the chart and the changes start at a node's first round" (`sdk/typescript/test/dashboard`) |
| [DA3](bug-DA3-chart-of-another-pair.md) | a chart is shown under another pair's name | fixed | "a chart is never shown under another pair's name" (`sdk/typescript/test/dashboard`) |
| [DA4](bug-DA4-spare-weight-bound.md) | a lower bound of the spare weight is shown as a lost quorum | fixed | "a disconnected member that had abstained does not lower the spare weight" (`sdk/typescript/test/dashboard`) |
| [DA5](bug-DA5-own-node-by-name.md) | the own node is identified by its name | fixed | "the own node is identified by its key" (`sdk/typescript/test/dashboard`) |
| [DA6](bug-DA6-held-time-in-halt.md) | a held time inside a halt has no stale mark | fixed | "a time inside a halt is marked as stale" (`sdk/typescript/test/dashboard`) |
| [DA7](bug-DA7-change-lags.md) | the change belongs to an earlier round than the price | fixed | "a change is that of the shown price while its base loads" (`sdk/typescript/test/dashboard`) |
| [DA8](bug-DA8-current-time-is-yesterday.md) | the current time of day selects yesterday | fixed | "a time of day just after the last status is today" (`sdk/typescript/test/dashboard`) |
| [HI1](bug-HI1-transcript-lost-after-kill.md) | a kill lost a served round's transcript on every node | fixed | `TestRoundIsNotStoredBeforeItsTranscript` (`internal/node`), `TestVoterKeepsTheTranscriptOfASyncedRound` (`internal/faulttest/sim`), `TestRoundIsNotStoredBeforeTheVoteThatDecidedIt` (`internal/node`), `TestOwnVoteIsLoggedBeforeItsRoundIsStored` (`internal/faulttest/sim`) |
| [HI2](bug-HI2-older-round-served-as-fresh.md) | after a disk fault, a validator served an older round as fresh | fixed | `TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt` (`internal/protocol/replica`), `TestNodeIsRecoveredOnlyPastTheRoundsThatItMayHaveServed` (`internal/protocol/recovery`) |
| [HI4](bug-HI4-gateway-lacks-pending-committee.md) | a gateway behind a gateway lacked the pending committee for a period | fixed | `TestPendingCommitteeIsFetchedAgainBeforeTheNextRound` (`internal/gateway`) |
| [HI6](bug-HI6-unknown-pair-while-syncing.md) | a node that is catching up answers `unknown_pair` | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [HI7](bug-HI7-unsynced-transcripts.md) | a restart did not sync the transcripts of a killed process | fixed | `TestTranscriptAndEvidenceAreSyncedBeforeTheCallReturns` (`internal/store`), `TestOpenSyncsTheDirectoryOfEveryFile` (`internal/store`) |
| [KE17](bug-KE17-unsynced-watermark.md) | gaps in durability after a power loss | fixed | `TestWritesOfTheWatermarkAreSynchronous` (`internal/store/wal`), `TestDamagedWatermarkDoesNotHideADamagedSlot` (`internal/store/wal`) |
| [KP18](bug-KP18-failed-sync.md) | after a failed sync, a restart could take unsynced data for durable | fixed | `TestOpenRewritesTheNewestRounds` (`internal/store`), `TestRewriteMakesTheCleanPagesOfAFailedSyncDurable` (`internal/store/disk`), `TestOpenRewritesTheSlots` (`internal/store/wal`) |
| [KP20](bug-KP20-transcript-lost-by-power-loss.md) | a power loss took a certified round's transcript | fixed | `TestRoundIsNotStoredBeforeItsTranscript` (`internal/node`), `TestVoterKeepsTheTranscriptOfASyncedRound` (`internal/faulttest/sim`) |
| [OP1, CO10](bug-OP1-log-of-a-dropped-branch.md) | the chain halted one round after the override of a lost round | fixed | `TestOverrideOfALostRoundDropsTheLogOfItsBranch` (`internal/protocol/replica`), `TestRecordsOfAnotherBranchAreDropped` (`internal/protocol/recovery`), `TestCommitForARoundThatTheTipHasReachedIsDropped` (`internal/protocol/signing`) |
| [OP2](bug-OP2-restore-omits-pending-committee.md) | `restore` omitted the pending committee | fixed | `TestRestoreStoresThePendingCommittee` (`internal/home/restore`) |
| [OP4](bug-OP4-override-in-a-backup.md) | a backup contained the override | fixed | `TestBackupOfAnOverrideIsRefused` (`internal/node`), `TestOverrideOfAnotherRoundIsRefused` (`internal/node`) |
| [OP5](bug-OP5-log-of-another-key.md) | the empty log of `init` counted as intact for a restored key | fixed | `TestLogOfAnotherKeyIsLost` (`internal/protocol/recovery`), `TestInitialLogThatIsCopiedAfterTheLaunchIsLost` (`internal/home`) |
| [OP6](bug-OP6-override-outlives-its-start.md) | the override stayed in effect at later starts | fixed | `TestOverrideEndsWithItsStart` (`internal/protocol/replica`), `TestRestartAfterTheOverriddenRoundNeedsNoOverride` (`internal/protocol/replica`) |
| [OP8](bug-OP8-refused-copy-takes-over.md) | a refused copy that starts from a checkpoint takes over when the original restarts | fixed | `TestRefusedCopyWithoutHistoryDoesNotRedial`, `TestRefusalsDuringTheBootstrapSuspendTheNode` (`internal/node`) |
| [OP9](bug-OP9-revoked-approval-still-counts.md) | an approval counts after `committee revoke` has printed "Revoked" | fixed | `TestRevokeReportsTheOutcomeOfACommittedApproval` (`internal/cli`), `TestWithdrawnApprovalIsCommittedUntilItsRoundIsPublished` (`internal/protocol/replica`) |
| [OP10](bug-OP10-doctor-skipped-round.md) | `doctor` takes a skipped round for a pruned one | fixed | `TestUpstreamThatSkippedTheNextRoundIsOK` (`internal/cli/doctor`) |
| [OP11](bug-OP11-restore-accepts-damaged-tail.md) | `restore` exited with 0 while the newest rounds stayed damaged | fixed | `TestRestoreFailsWhileTheNewestRoundsStayDamaged` (`internal/home/restore`) |
| [OP12](bug-OP12-closed-pair-masks-alert.md) | a locally closed pair hides an unpriced open pair from the alert | fixed | `deploy/alerts_test.yml`; `TestClosedPairHidesNoOpenOne` (`internal/feed`) |
| [OP13](bug-OP13-doctor-after-genesis.md) | `doctor` passes a stopped node for two periods after the genesis time | fixed | `TestStoppedNodeFailsFromTheGenesisTimeOn` (`internal/cli/doctor`) |
| [OP18](bug-OP18-doctor-stopped-gateway.md) | `doctor` reports a stopped gateway as running if another node has its port | fixed | `TestGatewayIsNotRunningIfAnotherNodeAnswersOnItsPort` (`internal/cli/doctor`) |
| [OP19](bug-OP19-four-file-backup.md) | the documented backup does not start every validator | fixed | `TestHomeBackupStartsAValidatorWithAPolicyAndSeeds` (`test/operations`) |
| [OP20](bug-OP20-activated-change-shown-as-stale.md) | after a start from a checkpoint, an activated change shows as `stale` | fixed | `TestChangeBeforeTheCheckpointStaysActivated` (`internal/home/admin`) |
| [OP21](bug-OP21-paused-member-completes-old-round.md) | a paused validator certified the round that an override had replaced | fixed | `TestPausedMemberNeitherForksNorHaltsAnOverride` (`internal/protocol/replica`), `TestOverdueRoundIsConfirmedByABareQuorum` (`internal/protocol/replica`) |
| [OP22](bug-OP22-fork-with-handover.md) | a fork with a handover on one branch raised no alarm in `restore` or on a validator | fixed | `TestRestoreFindsAForkBeforeTheHandoverOfOneBranch` (`internal/home/restore`), `TestConflictUnderAnotherCommitteeIsTracedToAProvableFork` (`internal/node`), `TestOneProvableRoundSufficesForTheForkSearch` (`internal/store/ingest`) |
| [OP23](bug-OP23-live-backup-lacks-committee.md) | a backup that overlapped a handover did not start | fixed | `TestLostCommitteeOfTheNewestRoundIsTakenFromTheApprovals` (`internal/node`) |
| [OP24](bug-OP24-marker-hides-restored-history.md) | a checkpoint marker hid history that was copied back | fixed | `TestCheckpointMarkerHidesNoEarlierRound` (`internal/store`) |
| [OP25](bug-OP25-quorum-margin-counts-nonvoting-member.md) | the quorum margin counts a connected member that cannot vote | fixed | `TestQuorumMarginOmitsConnectedMembersThatDoNotVote`, `TestStalledCatchUpNamesTheMissingRound` (`internal/node`), `TestSilentAndPassiveMembersAreNonVoting` (`internal/protocol/replica`) |
| [OP26](bug-OP26-interrupted-init.md) | a failed `init` could not be repeated, and `init` overwrote `member.json` | fixed | `TestInterruptedCreateCanBeRepeated` (`internal/home`), `TestFailedCreateLeavesNoKey` (`internal/home`), `TestCreateOverwritesNoFile` (`internal/home`) |
| [OP27](bug-OP27-override-before-the-checkpoint.md) | the override accepted a store that ended before the home's checkpoint | fixed | `TestOverrideBeforeTheCheckpointIsRefused` (`internal/node`) |
| [OP28](bug-OP28-backup-revives-approval.md) | a restored backup revives a revoked approval | fixed | `TestHomeBackupStartsAValidatorWithAPolicyAndSeeds` (`test/operations`) |
| [OP30](bug-OP30-hidden-initial-log.md) | a lost data volume exposed the unused log of `init` | fixed | `TestInitialLogThatReappearsAfterTheFirstStartIsLost` (`internal/home`) |
| [OP40](bug-OP40-confirmations-never-expire.md) | delayed confirmations forked the documented recovery | fixed | `TestConfirmationsExpireDuringAPause` (`internal/protocol/replica`) |
| [OP42](bug-OP42-initial-log-restored-in-place.md) | the unused log of `init` passed as intact when copied back in place | fixed | `TestInitialLogThatReappearsAfterTheFirstStartIsLost` (`internal/home`) |
| [SE1](bug-SE1-truncated-page.md) | a proxy caches a truncated page as immutable | fixed | `TestBodyWhoseTruncationIsInvisibleIsNotCacheable` (`internal/api`) |
| [SE2](bug-SE2-lost-checkpoint-marker.md) | the loss of the empty marker file broke verified reads | fixed | `TestEachCopyOfTheCheckpointMarkerRestoresTheOther` (`internal/store`) |
| [SE3](bug-SE3-partial-run.md) | a run was not repaired at all if the source lacked its first round | fixed | `TestRoundsAfterOneThatTheUpstreamLacksAreRepaired` (`internal/gateway`), `TestSuffixOfARunIsRepairedWithoutItsParent` (`internal/store`), `TestForgedSuffixStoresNoRoundAndNoCommittee` (`internal/store`) |
| [SE4, OP15](bug-SE4-checkpoint-gateway-in-halt.md) | a gateway from a fresh checkpoint served no round during a halt | fixed | `TestGatewayServesTheRoundOfItsCheckpointAndAuditsTheNext` (`internal/gateway`) |
| [SE5](bug-SE5-damaged-range.md) | a range over a damaged round gets no response | fixed | `TestRangeOverADamagedRoundIsRefusedOrEndsBeforeIt` (`internal/api`) |
| [SE6](bug-SE6-stream-heartbeat.md) | a stream that waits for a later round sends no heartbeat | fixed | `TestStreamThatWaitsForALaterRoundSendsHeartbeats`, `TestStreamStartsAtFromWhateverMinRoundIs` (`internal/api`) |
| [SE7](bug-SE7-repair-discards-received-rounds.md) | a repair discarded the rounds of an incomplete response | fixed | `TestFetchRoundsReturnsTheCompleteFramesOfATruncatedResponse` (`internal/store/ingest`), `TestRepairKeepsTheRoundsOfAnAbortedResponse` (`internal/gateway`) |
| [SE8](bug-SE8-long-repair-is-discarded.md) | a validator discarded a long repair when few peers had the rounds | fixed | `TestRepairKeepsItsRoundsWhileTheOnlyHolderLimitsItsRate` (`internal/node`) |
| [SE9](bug-SE9-gateway-cycle-hides-lost-quorum.md) | two gateways that follow each other reported a connected quorum during a halt | fixed | `TestRelayedConnectionsKeepTheirAgeAndExpire` (`internal/gateway`) |
| [SE10](bug-SE10-unreadable-watermark.md) | a read error on the watermark prevented every start | fixed | `TestUnreadableWatermarkLosesTheLogOnlyWhileTheErrorLasts` (`internal/store/wal`) |
| [SE11](bug-SE11-never-priced-after-checkpoint.md) | a node that started at a checkpoint answers `never_priced` | fixed | `TestNodeFromACheckpointDeniesNothingBeforeIt` (`internal/api`) |
| [SE12](bug-SE12-event-source-503.md) | at the connection limit an `EventSource` gets 503 | fixed | `TestEventSourceBeyondTheConnectionLimitIsToldToRetry` (`internal/api/httpserver`) |
| [SE13](bug-SE13-fork-before-checkpoint.md) | a gateway ignored a fork from before its checkpoint | fixed | `TestGatewayTakesOverAForkFromBeforeItsCheckpoint` (`internal/gateway`), `TestTwoRoundsBeforeTheCheckpointProveAForkOnlyWithUnexpiredKeys` (`internal/store`) |
| [SE14](bug-SE14-damaged-round-blocks-handovers.md) | one damaged old round blocks verified reads after every later handover | fixed | `TestDamagedRoundHidesNoOtherHandover` (`internal/api`) |
| [SE15](bug-SE15-full-damage-set.md) | one long run of damage hid all later damage | fixed | `TestOldDamageHidesNoNewDamage` (`internal/store`) |
| [SE16](bug-SE16-slow-upstream-stalls-repair.md) | one slow upstream stalled a repair beside a working one | fixed | `TestSlowUpstreamDoesNotStallARepair` (`internal/gateway`) |
| [SE17](bug-SE17-backfill-skips-window.md) | a gateway skipped a transcript that its upstream had | fixed | `TestTranscriptsThatExistNowhereHideNoOther` (`internal/gateway`) |
| [SE18](bug-SE18-syncing-denies-handovers.md) | a node that is catching up says that a retired committee is active | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [SE19](bug-SE19-read-errors-delete-marker.md) | one start during I/O errors deleted the checkpoint marker | fixed | `TestOpenDuringReadErrorsFailsAndChangesNothing` (`internal/store`) |
| [SE20](bug-SE20-hung-upstream-throttles-backfill.md) | one hung upstream limited the backfill to 3 transcripts a second | fixed | `TestHungUpstreamIsNotAskedForEveryBatchOfTranscripts` (`internal/gateway`) |
| [SE21](bug-SE21-history-delays-latest.md) | readers of past prices delay the latest price on a validator | fixed | `TestDeferrableRequestsDelayNoOtherAtTheRateLimit` (`internal/api/httpserver`) |
| [SE22](bug-SE22-plain-text-errors.md) | some bad requests get plain text without CORS | fixed | `TestUnparsableRequestGetsAJSONError` (`internal/api`) |
| [SE23](bug-SE23-read-errors-prune-history.md) | one start during read errors hid the intact history | fixed | `TestOpenDuringReadErrorsFailsAndChangesNothing` (`internal/store`), `TestCheckpointMarkerHidesNoEarlierRound` (`internal/store`) |
| [SE24](bug-SE24-read-errors-discard-transcripts.md) | read errors discarded intact transcripts | fixed | `TestUnreadableFilesAreServedAgainOnceTheDiskRecovers` (`internal/store`), `TestIntactTranscriptThatAnEarlierReleaseRenamedIsServed` (`internal/store`) |
| [SE25](bug-SE25-transient-error-discards-log.md) | one start during read errors discarded an intact log | fixed | `TestUnreadableLogIsReplacedOnlyWhenTheMemberSigns` (`internal/node`) |
| [SE26](bug-SE26-foreign-rounds-are-served.md) | rounds of another network were served | fixed | `TestRoundOfAnotherNetworkIsDamageAndNoFork` (`internal/store`) |
| [SE27](bug-SE27-syncing-time-range.md) | a node that is catching up answers a range by time with an unrelated round | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [SE28](bug-SE28-time-read-in-halt.md) | in a halt, `stale` of a read by time describes the present | fixed | `TestStaleOfAReadByTimeDoesNotChangeDuringAHalt` (`internal/api`) |
| [SE29](bug-SE29-distant-upstream.md) | a gateway whose upstreams needed over 1 s for a status stayed stale | fixed | `TestGatewayRecoversFromAnUpstreamWithASlowStatus` (`internal/gateway`) |
| [SE30](bug-SE30-replaced-lock.md) | a replaced `lock` admitted a second process | fixed | `TestDeletedLockFileAdmitsNoSecondStore` (`internal/store`) |
| [SE31](bug-SE31-lagging-gateway-ignores-fork.md) | a gateway that ended before a fork ignored the alarm | fixed | `TestGatewayTakesOverAForkAfterItsNewestRound` (`internal/gateway`) |
| [SE32](bug-SE32-last-price-skips-relisting.md) | after a backup was copied back, a relisted pair had an older last price | fixed | `TestLastPriceOfARelistedPairIsNotTakenFromBeforeTheCheckpoint` (`internal/store`) |
| [SE33](bug-SE33-time-range-in-halt.md) | a node that restarts in a halt refuses stored ranges by time | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [SE34](bug-SE34-damaged-handover-misdates-listing.md) | a damaged handover misdates a listing | fixed | `TestDamagedHandoverMisdatesNoListing` (`internal/api`) |
| [SE40](bug-SE40-repair-hides-suffix.md) | the repair of a run's prefix hides its repaired suffix | fixed | `TestRepairOfAPrefixHidesNoRepairedSuffix` (`internal/store`) |
| [SE41](bug-SE41-checkpoint-file-hides-backup.md) | a checkpoint's round file hides the newer rounds of a backup | fixed | `TestFileOfACheckpointHidesNoLaterRoundOfABackup` (`internal/store`) |
| [SE42](bug-SE42-selection-unknown-pair.md) | a selection on a node that is catching up calls a listed pair unknown | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [SE43](bug-SE43-doctor-deleted-lock.md) | `doctor` fails a healthy gateway whose lock file was deleted | fixed | `TestGatewayIsNotRunningIfAnotherNodeAnswersOnItsPort` (`internal/cli/doctor`) |
| [SO4](bug-SO4-unit-prefix-with-market.md) | a unit prefix is ignored if the symbol needs `market` | fixed | `TestUnitPrefixAppliesToTheCurrencyThatFollowsIt`, `TestSymbolWithAnAmbiguousUnitIsRefused` (`internal/feed`) |
| [SO5](bug-SO5-stream-memory.md) | one stream exhausts a validator's memory | fixed | `TestDeletedLevelsAreNotRetained`, `TestMessageOfEmptyValuesIsRefusedWithoutDecodingThem` (`internal/feed/stream`) |
| [SO6](bug-SO6-coinbase-unlisted.md) | unlisted products remove all Coinbase quotes | fixed | `TestUnlistedProductsDelayNoListedOne`, `TestAddingUnlistedProductsWithdrawsNoQuote`, `TestConnectionWithoutQuotesReplacesNoWorkingOne` (`internal/feed/stream`) |
| [SO9b](bug-SO9b-min-interval.md) | `min_interval` extends a quote's life without limit | fixed | `TestMinIntervalExtendsNoAgeLimit` (`internal/feed`) |
| [SO10](bug-SO10-shared-exclusion.md) | a policy's exclusion is dropped for a pair that `config.toml` maps | fixed | `TestSharedExclusionRemovesALocalMapping` (`internal/feed`) |
| [SO11](bug-SO11-response-bytes-in-log.md) | a vendor's response bytes reach the log | fixed | `TestBytesAfterAVendorsResponseAreNotLogged` (`cmd/oracle`) |
| [SO12](bug-SO12-large-error-body.md) | an error body over 4 KiB does not fail the poll | fixed | `TestErrorBodyOfAnySizeFailsThePoll` (`internal/feed`) |
| [SO14](bug-SO14-crossed-polled-book.md) | a crossed polled book votes | fixed | `TestCrossedPolledBookIsDropped` (`internal/feed`) |
| [SO15](bug-SO15-slow-parse.md) | a malformed response delays rounds | fixed | `TestSlowParsingIsNoPauseOfTheProcess`, `TestMembersBeyondTheEntryLimitAreNotParsed` (`internal/feed`) |
| [SO16a](bug-SO16a-bitstamp-timestamp.md) | the Bitstamp preset ignores the ticker's timestamp | fixed | `TestBitstampUpdatesThatAreDatedMinutesBackDoNotVote`, `TestBitstampKeepsItsSavedHistory` (`internal/feed`) |
| [SO17](bug-SO17-renewal-goes-back.md) | a renewed connection replaces the current one although it is behind | fixed | `TestNewConnectionDeliversNoOlderUpdate` (`internal/feed/stream`) |
| [SO18](bug-SO18-reload-erases-history.md) | excluding a pair and including it again erases its history | fixed | `TestJumpIsRememberedWhileItsPairIsNotPlanned` (`internal/feed`) |
| [SO19](bug-SO19-unit-prefix-on-quote.md) | a unit prefix on the quote currency is applied in the wrong direction | fixed | `TestUnitPrefixAppliesToTheCurrencyThatFollowsIt` (`internal/feed`) |
| [SO22](bug-SO22-older-kraken-update.md) | Kraken and Coinbase accept older updates | fixed | `TestUpdateWithAnEarlierTimestampReplacesNoQuote` (`internal/feed/stream`) |
| [SO24](bug-SO24-symbol-of-two-markets.md) | two pairs read one symbol | fixed | `TestSymbolThatSpellsTwoMarketsPricesOnlyAStatedOne` (`internal/feed`) |
| [SO25](bug-SO25-error-code-is-a-quote.md) | an error body passes as a successful poll | fixed | `TestErrorCodeIsNoQuote` (`internal/feed`) |
| [SO26](bug-SO26-vendor-domain.md) | a vendor that is named by its domain gets a second vote | fixed | `TestVendorThatIsNamedByItsDomainHasOneVote` (`internal/feed`) |
| [SO47](bug-SO47-unit-after-underscore.md) | an underscore hides an ambiguous unit | fixed | `TestSymbolWithAnAmbiguousUnitIsRefused` (`internal/feed`) |
| [SO48](bug-SO48-explicit-vendors-merged.md) | two explicit vendors share a vote | fixed | `TestDistinctExplicitVendorsHaveOneVoteEach` (`internal/feed`) |
