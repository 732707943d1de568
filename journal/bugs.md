# Bugs

Every bug that was known at 4f00945 or found since. Its journal file has the finder, the cause, the attempts and the cost.
An *expected failure* passes while its bug shows, and fails once it no longer does. An open bug without one says why.
KN31 to KN36 are [weak tests](loosened-tests.md#weak-tests-of-030-that-remain), and no bugs of the product.

## Open, in whole or in part

| ID and journal file | Bug | State | Test |
|---|---|---|---|
| [KN24](bugs/KN24-restart-of-a-needed-member-loses-a-round.md) | The restart of a member that the quorum needs loses the round in progress | open. It takes a fault beyond the budget, and costs one round | expected failure: `TestKnownRestartOfANeededMemberLosesTheRoundInProgress` (`internal/protocol/replica`) |
| [CL103](bugs/CL103-new-connections-delay-latest-price.md) | Reads of history on new connections delay a validator's latest price | partly fixed. Beyond 240 concurrent readers without keep-alive, each further one delays the latest price on a new connection by 1 ms. | `TestReadsOnNewConnectionsDelayNoOtherRequestWhileSlotsAreFree`, `TestConnectionsWithoutARequestArePaced`; expected failure: `TestKnownReadsBeyondTheConnectionLimitDelayOtherRequests` (`internal/api/httpserver`) |
| [CL305](go-sdk-layers.md) | The last price of a pair that was delisted in format 1 is expensive | open. It loads every committee of version 1: 53 requests and 2.8 MB for 50 committees of 120 members. | `TestCostOfAReadIsIndependentOfTheLengthOfHistory` (`client`), with an expected failure |
| [CO120](bugs/CO120-pause-after-commit-grace.md) | after a wait for a commit, a pause before the reveals unprices every pair | partly fixed. For 120 rounds after most pairs have needed absent members, a round that waits for one commit is `no_price` if members that most pairs need then pause for over 7.8 s before their reveals (at a period of 30 s). | `TestCutoffOutlastsAPauseAfterThePairGrace`, and the expected failure `TestKnownCutoffEndsBeforeAPauseAfterExclusions` (`internal/protocol/scenarios/inclusion`) |
| [CO300](overlap.md) | One Byzantine member of 5% slows a LAN | open. Each wait for a withheld entry lasts one unit, which has a floor of 220 ms. | expected failure: `TestKnownWithheldRevealSlowsALAN` (`internal/protocol/scenarios/inclusion`) |
| [CO312](bugs/CO312-waits-before-an-epoch-boundary.md) | Waits before each epoch boundary add up | partly fixed. In an epoch of fewer than two windows (10 s), the last sample is still late if reveals take over half of the epoch. | `TestEpochBoundariesDelayNoSample`, `TestWaitsForCommitsBuildNoBacklogInShortEpochs`, and the expected failure `TestKnownBoundariesOfShortEpochsDelaySamples` (`internal/protocol/scenarios/pacing`) |
| [CO313](catch-up-without-rounds.md#what-remains) | A lagging node stays behind | partly fixed. Validators and gateways continue after any rounds and restarts that every honest disk has lost. By reading, three cases remain, which need a further restart, a crash during the jump, or a pruned checkpoint. None has been reproduced, so they have no expected failure. | `TestNeededMemberLeavesABranchWhoseRestartNoPeerHas` (`internal/node`), `TestGatewayLeavesABranchWhoseRestartEveryUpstreamHasLost` (`internal/gateway`) |
| [CO314](pacing-clock.md) | Late rounds at short periods | open. About one random seed in 1,500 with 5 members fails at 1 s or 500 ms: by KP15, by backlogs after a recovery, or by a fence that [outlasts a stall by a window](costs-of-a-start.md#the-untraced-seed-of-co314). | expected failure: `TestKnownUnprovenSlowClockUnpricesTheRoundsOfABacklog` (`internal/protocol/scenarios/pacing`), where clocks 29 s apart beside a faulty member unprice 64 rounds (KP16) |
| [CO316](cpu-per-round.md) | Rounds of 4,000 pairs back up on a saturated machine (also SC4) | partly fixed. With [packed reveals](reveals-on-disk.md), 120 validators of 4,000 pairs at 1 s keep up on one shared disk. A backlog still does not drain while an overload lasts. | `TestValidatorsThatStartTogetherSaveInDifferentRounds` (`internal/feed`), `TestPackedRevealsAreRestoredFromTheLogAndTheTranscript` (`internal/node`); expected failure: `TestKnownSlowDisksQueueRounds` (`internal/protocol/scenarios/load`) |
| [CO1020](bugs/CO1020-skipping-ticks-split-later-slots.md) | After a stall, faulty members can amplify an old tick, and unprice a later round | open. A patch exists | expected failure: `TestKnownTicksThatSkipRoundsSplitALaterSlot` (`internal/protocol/scenarios/pacing`) |
| [CO832](wide-rounds.md#what-remains) | At 16,384 pairs and 1 s, the first reveal of a connection takes a period of the uplink, and each led view waits 3.3 s | open | expected failure: `TestKnownFirstRevealOfAConnectionFillsTheUplink` (`internal/p2p/reportcode`). The waits have none |
| [CO402](one-agreement.md) | An equivocation after a closure withdraws a commit, and only evidence records that, not the header | open. | `TestLeaderOmitsAnEquivocatorOnWhoseCommitsMembersHaveClosed` (`internal/protocol/scenarios/voting`); expected failure: `TestKnownHeaderOmitsAMemberThatWithdrawsItsCommit` (`internal/protocol/scenarios/voting`) |
| [KE20b](bugs/KE20b-hidden-last-price.md) | one endpoint could hide a newer last price that is stale | partly fixed. Endpoints that all hide newer rounds look like a slow round. Reads of history still share one queue at a validator. | `TestOnlyEndpointHidesNewRoundsUntilItsRoundIsStale` (`client`), `TestRequestsOfOneAddressDelayAnotherByOneToken` (`internal/api/httpserver`). No expected failure: the first test asserts what remains, since no client can know of a round that every endpoint hides |
| [KE21](bugs/KE21-fast-clock-unprices.md) | a fast clock prolongs abstentions | partly fixed. The steps of wide books no longer widen busy streams. After a vendor contradicts the others, the report is not firm for up to 15 s longer. | `TestFastClockLetsBusyBooksRefuteTheStepOfAWideBook`, `TestKnownAmbiguousInputsUnpriceAHealthyPair` (`internal/feed`), with expected failures |
| [KE24](bugs/KE24-stream-abstentions.md) | streams and outages cause abstentions | partly fixed. With a round trip of 2 s, streams that deliver orders expire in a quarter of the samples. A stall, and a depeg that only the rate's last vendor shows, are assumptions. | `TestKnownSlowPingsExpireStreamsThatDeliverOrders`, `TestDepegWithOneVendorOfTheRateEqualsItsErrorInARally`, `TestStalledStreamsEqualAFallDuringTheStall` (`internal/feed`) |
| [KE25](bugs/KE25-smaller-status-errors.md) | smaller status errors | partly fixed. A snapshot calls a pair that was delisted in format 1 unlisted, until it has loaded the old committees. | `TestDelistingsNeedNoListOfPairs` (`client`), `TestReadOfALostCommitteeByItsHashStartsARepair` (`internal/store`); expected failure: `TestKnownSnapshotCallsAPairThatWasDelistedInFormat1Unlisted` (`client`) |
| [KP4](bugs/KP4-unpriced-round-after-outage.md) | the first round after an outage has no price | partly fixed. If honest members of at most a third of the weight committed before the outage ended, and the quorum needs them, that one round has no prices and can take half a period. | `TestFaultyTicksCannotSplitTheCommitsAfterAnOutage`, `TestTickQuorumOfASkippedRoundCannotCauseNoPrice`, `TestTicksOfDisconnectedMembersCompleteNoTickQuorum`, and the expected failure `TestCommitsOfAMinorityDuringAnOutageCostNoPrices` (`internal/protocol/scenarios/pacing`) |
| [KP5](bugs/KP5-light-member-excluded-at-handover.md) | a timely light member is excluded during a committee change | partly fixed. With thousands of pairs, a flood can still keep a light new member out of its first round if the next committee is much larger than the current one. | `TestLightNewMemberCountsInItsFirstRoundAt8000Pairs`, and the expected failure `TestKnownLightMemberOfALargerCommitteeMissesItsFirstRound` (`internal/protocol/scenarios/sync`, with `-long`) |
| [KP7](bugs/KP7-minority-of-pairs-unpriced.md) | faulty members unprice up to half of the pairs while a needed member is slow | partly fixed. Faulty members can still leave up to half of the pairs without a price while a needed member is over a quarter of the period late in every round, or later than the time budget allows. | `TestFirstLateRevealThatDecidesAPairCounts`, `TestLateCommitsThatDecideAPairCountAtOneSecond`, `TestMinorityOfPairsWaitsForACommitThatIsAFifthOfAPeriodLate`, `TestMinorityOfPairsWaitsForALateCommit`, `TestMinorityOfPairsWaitsForAMemberWithSlowLinks`, `TestLateEntriesForAThinPairCannotCauseAMissedDeadline`, and the expected failure `TestKnownSlowMemberLeavesAMinorityOfPairsUnpriced` (`internal/protocol/scenarios/inclusion`) |
| [KP11](bugs/KP11-retired-keys-raise-alarm.md) | Leaked keys of a recently retired quorum raise the fork alarm | partly fixed. Leaked keys raise the fork alarm at nodes for 14 days after their term, and at a client whose checkpoint precedes their retirement. | `TestRecentlyRetiredKeysRaiseNoAlarm` (`client`), `TestSecondHandoverOfARetiredCommitteeStopsLatestValuesOnEitherBranch` (`internal/gateway`); expected failure: `TestKnownRetiredKeysStopAClientWithAnOlderCheckpoint` (`client`) |
| [KP12](bugs/KP12-outsiders-exhaust-resources.md) | outsiders can take a non-member's connections, and any peer can fill an uplink | partly fixed. Outsiders with 256 addresses, in many networks or in its own, can keep a non-member from connecting to a node. A faulty member's requests for stored rounds can use most of an idle uplink. | `TestNonMembersOfOneNetworkCannotRefuseOrEvictAFollower` (`internal/p2p`), `TestHistoryRequestsOfANonMemberLeaveHalfOfAnUplink` (`internal/protocol/scenarios/load`), and in the same packages the expected failures `TestKnownNonMembersExhaustConnectionSlots`, `TestKnownHistoryRequestsSaturateAnUplink` |
| [KP13](bugs/KP13-members-saturate-a-downlink.md) | faulty members can saturate an honest member's link | no fix possible in the node. Faulty members that flood an honest member's downlink can delay it and keep its report from counting. | `TestKnownDownlinkFloodExcludesAMember` (`internal/protocol/scenarios/load`) |
| [KP14](bugs/KP14-healthy-members-uncounted.md) | on machines, healthy members go uncounted | partly fixed. During a rolling upgrade or on a saturated core, a healthy member's report can still be left out. At 30 s and 400 pairs, a stall of up to 1 s costs a price in at most one round of 120. | `TestShortProcessStallsUnpriceAThinPairAtMostOnce`, and the expected failure `TestKnownShortProcessStallExcludesAMember` (`internal/protocol/scenarios/inclusion`) |
| [KP15](bugs/KP15-short-periods-miss-deadlines.md) | periods of a few seconds miss deadlines | partly fixed. Rounds overlap, and so do the failing views of their price heights. Below 500 ms over five regions, faulty members can still cause a backlog, and then late or skipped rounds. The round after a handover starts only once that is published, so it is late if both take over 2.4 s. | `TestSilentLeadersAtEveryPriceHeightCauseNoBacklog`, `TestShortCrashUnderAttackLeavesNoBacklog`, `TestEquivocationAndBadRevealsMissNoDeadlineAtTwoSeconds`, `TestShortOutageSkipsNoRound`, and the expected failure `TestKnownRoundAfterAnAttackedHandoverIsLate` (`internal/protocol/scenarios`) |
| [KP16](bugs/KP16-clock-spread-skips-rounds.md) | with honest clocks over a period apart, faulty members skip or unprice rounds | open. The handover is fixed. Outages are not better (77 unpriced rounds in 180 attacked outages before, 92 now; mostly KP4). | `TestKnownClockSpreadSkipsRoundsAfterAnOutage` (`internal/protocol/scenarios/pacing`) |
| [KP17](bugs/KP17-distant-member-misses-a-round.md) | at short periods, a member misses a round that starts as its parent is published | open, narrowed. Only late rounds at 5 to 20 s; no attack is known below 5 s. | `TestFaultyTicksCannotLeaveAFetchingMemberBehind` (`internal/protocol/scenarios/pacing`) replaces the expected failure. No attack is known that shows what remains: [one attempt](audit-of-tests-and-promises.md#open-bugs-without-an-expected-failure) failed |
| [KP21](bugs/KP21-minor-protocol-limits.md) | minor and untraced protocol limits | partly fixed. A node with an unreadable old committee document serves earlier rounds faster than its uplink limit. A member on 1 Mbit/s receives a missed round from most of its peers. Faulty members can cause repeated builds of a block, and with packet loss sometimes fail an honest leader. By reading, none loses data or gives a wrong price. | `TestRoundThatIsSampledOverAPeriodLateHasNoPrice`, `TestPriceHeightDoesNotWaitForTheRevealsOfWipedMembers` (`internal/protocol/scenarios`), `TestCommitBehindALargeSyncResponseIsCounted` (`internal/protocol/scenarios/sync`), and the expected failures `TestKnownUnreadableCommitteeUnderchargesEarlierRounds` (`internal/protocol/replica`), `TestKnownSlowLinkReceivesDuplicateSyncResponses` (`internal/protocol/scenarios/sync`), `TestKnownRepeatedFalseDescriptionIsBuiltAgain` (`internal/protocol/pool`) (`cmd/oracle-sim`) |
| [OP301](costs-of-a-start.md) | The documented rolling restart unprices pairs, so its test can fail intermittently (RV12) | partly fixed. With `oracle ok-to-stop`, no pair lost its bounds in 136 rounds at 4,000 pairs, but up to 74 thin pairs lost their firm price. That loss is [an assumption](review-unlinked-rounds.md#the-proof-for-op301) while the member is absent. Its warm-up of up to 10 s prolongs it. In one of 99 small runs, one pair had no price for a round, which is not traced and did not recur in 350. | `TestRollingRestartAndHostMoveLoseNoRoundAndNoPrice` (`test`), `TestFirmPriceThatNeedsOneMemberIsLostWithItsReport` (`chain`). No expected failure: the second test asserts the loss that is an assumption, and the missing price has not recurred |
| [OP423](proposals-through-the-network.md#removals-beside-other-changes) | A removal that gets its quorum while another change is pending takes effect one epoch later (also KN21) | partly fixed. A listing is pending only in the last tenth of an epoch, also if it is approved as a file. A change of members can be pending for the whole epoch. | `TestListingThatIsApprovedAsAFileLeavesTheHandoverToARemoval`, and the expected failure `TestKnownRemovalBesideAPendingListingTakesAnotherEpoch` (`internal/proposals`) |
| [ST942](bugs/ST942-slow-subscribers-delay-resumed-streams.md) | With thousands of pairs, slow subscribers delay a stream that resumes | partly fixed. It remains for a resumed stream of whole JSON rounds | expected failure: `TestKnownSlowSubscribersAtRecentRoundsDelayAResumedOne` (`internal/api`) |
| [SO83](bugs/SO83-noisy-vendor-in-a-trend.md) | a noisy vendor with wide books, or in a trend, unprices books with few orders | open. Beside a noisy vendor, 227 of 260 reports are not firm in a calm market, and 125 of 130 in a trend. | `TestKnownNoisyVendorUnpricesBooksWithFewOrdersInATrend` (`internal/feed`) |
| [SO92](bugs/SO92-wide-rate-unprices-direct-pairs.md) | the quote that stands for a rate without a price unprices direct books | open. 9 of 15 reports are not firm. | `TestKnownNoisyAndFrozenVendorsOfARateUnpriceDirectBooks` (`internal/feed`) |
| [SO134](bugs/SO134-noisy-stream-unprices-a-rate.md) | a noisy vendor of a rate unprices the converted pairs | open. None of 16 reports is firm. | `TestKnownNoiseOfBothSignsUnpricesConvertedPairs` (`internal/feed`) |
| [SO137](bugs/SO137-depeg-without-a-rate-unprices.md) | a depeg with wide books unprices quiet direct pairs | open. It has returned with interval fusion, which does not net the moves of a wide rate and its converted book. The report has bounds around the market, but is not firm. | `TestKnownDepegOfAWideRateWidensQuietDirectBooks` (`internal/feed`) |
| [SO142](bugs/SO142-backdated-entries-unprice.md) | backdated entries of one polled vendor unprice quiet books | open. A backdated error in the final poll still causes an abstention. | `TestKnownBackdatedErrorInTheFinalPollUnpricesQuietBooks` (`internal/feed`) |
| [SO213](bugs/SO213-flicker-of-both-sides.md) | a wide book whose sides both flicker unprices quiet books | open. The report has bounds around the market, but is not firm. | `TestKnownFlickerOfBothSidesUnpricesQuietBooks` (`internal/feed`) |
| [SO272](bugs/SO272-return-after-a-step-unprices-quiet-books.md) | a wide book that returns after a step unprices quiet books | open. The report has bounds around the market, but is not firm. | `TestKnownReturnOfAWideBookAfterAStepUnpricesQuietBooks` (`internal/feed`) |
| [SO274](bugs/SO274-flicker-near-the-price-unprices-quiet-books.md) | a flicker near the price unprices quiet books | open. The report has bounds around the market, but is not firm. | `TestKnownFlickerNearThePriceUnpricesQuietBooks` (`internal/feed`) |
| [KE6](bugs/KE6-slow-clock-hides-lag.md) | a slow clock hides the lag of two streams | partly fixed. It remains if the market reverses three times within the hidden lag (SO1314). A fix is left to try. | `TestSlowClockHidesNoLagFromAVendorWithoutTimestamps`, `TestHandshakeOfAStreamShowsTheClockOfItsServer`; expected failure: `TestKnownReversalsWithinAHiddenLagLeaveTheOldPriceFirm` (`internal/feed`) |
| [SO1310](bugs/SO1310-quiet-rate-unprices-busy-books.md) | A quiet stablecoin book lets one wrong vendor remove firm prices | open. It is the cost of the fix of KE7, whose run has the same input. | The expected failure `TestKnownQuietRateLetsOneWrongVendorUnpriceBusyBooks` (`internal/feed`) |
| [SO280](bugs/SO280-fewer-firm-reports.md) | Fewer reports are firm than under the vote | open. One validator has 83% firm reports instead of 87% with three healthy vendors, and 96.7% instead of 97.9% with five. | `TestHealthyPairsArePricedAtRealUpdateRates` (`internal/feed`), with expected failures |
| [SO283](bugs/SO283-one-member-ages-the-bounds.md) | One member could age the certified bounds | partly fixed. One faulty member can raise the evidence age up to 4 minutes, which refuses a price to a reader that asks for less. | `TestFaultyMembersCannotAgeBoundsBeyondAFirmPrice` (`chain`); expected failure: `TestKnownOneMemberAgesRecentBounds` (`chain`) |
| [SO303](interval-fusion.md) | Errors of 95 bps with 4,000 polled books | partly fixed. The deleted mode of `max_spread_bps` reproduced 78 bps, and 36 without it. The missing prices of that run are not traced. | `TestBidAndAskGiveTheMidpointWithinTheSpreadLimit` (`internal/feed`). No expected failure: the missing prices are not traced, and no input reproduces them |
| [SC930](bugs/SC930-future-timestamp-makes-a-stream-late.md) | One timestamp from the future makes a timely stream late | partly fixed. Timestamps that stay ahead for 30 s, or that step ahead while the local clock is over 1 s off, still make their source late. | `TestFutureTimestampsMakeNoLaterObservationLate`, and the expected failure `TestKnownFutureTimestampsOfAMinuteMakeAStreamLate` (`internal/feed`) |
| [SO1162](bugs/SO1162-distant-quiet-streams-at-short-periods.md) | Quiet, distant streams are late at a period of 500 ms | open | The expected failure `TestKnownHeartbeatOfADistantStreamIsLateAtAShortPeriod` (`internal/feed/stream`) |
| [KN10](bugs/KN10-restart-hides-a-fork.md) | A restart across the checkpoint hides that its base is on another branch | partly fixed. A process that has not followed the height of that base reports a truncation instead of a fork. | `TestSDKsAgreeOnEveryRelationOfTwoChains` (`client`), with expected failures |
| [KN1](bugs/KN1-old-disks-with-slow-clocks.md) | A quorum that starts from old disks with slow clocks signs a round again | partly fixed. A reachable gateway or non-member now prevents it. Without one, an unreviewed proof says that no rule keeps both Agreement and Deadline | `TestGatewayKeepsOldDisksWithSlowClocksFromSigningARoundAgain` (`internal/protocol/replica`), and the expected failure `TestKnownOldDisksWithSlowClocksSignARoundAgain` (`internal/protocol/scenarios/recovery`) |
| [SC6](bugs/SC6-log-lost-in-a-power-loss.md) | A member that loses its log in a power loss of all stays out for 34 s, and a halt in that time needs its operator | partly fixed. It remains at the first start after an upgrade from 0.3.0, and after several lost logs within 34 s | expected failure: `TestKnownSecondPowerLossWithALostLogNeedsTheOperator` (`internal/protocol/scenarios/recovery`); `TestMemberThatLosesItsLogInAPowerLossCountsAgainBeforeTheHorizon` (`internal/protocol/scenarios/recovery`), `TestAnswersBoundEveryLostSignatureUnderTheAssumptions` (`internal/protocol/signing`) |
| [SO707](bugs/SO707-listing-check-ignores-limits.md) | The automatic check of a listing ignored a vendor's limits | partly fixed. The check shares bans and `min_interval` with the running feed, except at a currency vendor whose polls leave no gap. | `TestProbeSharesTheMinIntervalOfTheRunningFeed`, and the expected failure `TestKnownProbeWithItsOwnSymbolsExceedsMinIntervalAtAShortPeriod` (`internal/feed`) |
| [EV1282](bugs/EV1282-relayer-never-leaves-a-slow-node.md) | The relayer never left a slow EVM node | partly fixed. Only the first two reads of a step are timed | `TestRelayerLeavesASlowNode`; expected failure: `TestKnownRelayerStaysAtANodeThatIsSlowOnlyInLaterRequests` (`relay/internal/relayer`) |
| [CO1260](bugs/CO1260-repaired-members-stay-excluded.md) | Repaired members stayed excluded, so a later attack halted the chain | partly fixed. The halt is gone, but the attack's first rounds are late | `TestRepairedMemberCountsAgainWhileViewsKeepFailing`; expected failure: `TestKnownFirstRoundThatNeedsARepairedMemberIsLate` (`internal/protocol/scenarios/voting`) |
| [CO1194](bugs/CO1194-slow-jump-behind-a-pruned-restart.md) | A member behind a restart that every peer has pruned takes 15 s to catch up | open | expected failure: `TestKnownMemberBehindAPrunedRestartMissesARound` (`internal/protocol/scenarios/sync`) |
| [KN27](bugs/KN27-rounds-next-to-a-restart.md) | The two rounds next to a restart settle no order | partly fixed. `provePriceAfter` refuses a restart's base, and times up to the restart's sample time. | `TestKnownCertifiedBaseSettlesNoOrderAfterItsRestart` (`relay/internal/contract`) |
| [KE7](bugs/KE7-depeg-with-wrong-rate.md) | a depeg multiplies a quote by the wrong rate | partly fixed. It remains if the asset falls with the stablecoin, so that the derived books hardly move, and after a later start without history. The complete rule was built, and failed. | `TestLastVendorOfARateDoesNotConfirmItWithItsDirectQuote`, `TestContinuedRateAgesAndExpiresWithItsLastAgreement`, `TestFaultsThatResembleAHealthyMarketSetNoWrongPrice` (`internal/feed`), `TestBusyBooksThatFollowTwoFrozenRatesOutvoteNoVendor` (`internal/feed`); expected failure: `TestKnownAssetThatFallsWithItsFrozenRateKeepsItsPrice` (`internal/feed`) |
| [KE13](bugs/KE13-wiped-gateway-with-slow-clock.md) | a wiped gateway with a slow clock served an older round as fresh | partly fixed. It remains if every upstream lags and misreports the members' clock. The deleted wait of 30 s after each start closed that case. | `TestWipedGatewayWithASlowClockServesALaggingUpstreamAsStale` (`internal/gateway`), `TestWipedGatewayServesALaggingUpstreamAsStale` (`internal/gateway`); expected failure: `TestKnownWipedGatewayTrustsAnUpstreamThatLagsAsMuchAsItsClock` (`internal/gateway`) |
| [SO282](bugs/SO282-lying-third-widens-bounds.md) | A lying third beside a few abstentions leaves no usable bounds | open. A report that neither estimates nor objects needs a new signed format. Omitting the reach to a quorum's estimates beside a quorum of narrow bounds was not tried. | `TestFaultyThirdBesideAbstentionsEqualsAFrozenPriceOfMisledMembers` (`chain`); expected failure: `TestKnownFaultyThirdBesideAnAbstentionLeavesNoUsableBounds` (`chain`) |
| [CL120](bugs/CL120-stale-checkpoint-hides-a-retirement.md) | A subscription accepted a retired committee's certificate alone | partly fixed. The client waits for other endpoints for only 0.5% of the checkpoint's age, from 500 ms, so a slower honest endpoint comes too late. Without any honest endpoint, it is an assumption. | `TestStaleCheckpointHidesNoRetirement` (`client`), `TestRetiredKeysAtEveryEndpointMisleadOnlyUntilTheRootExpires` (`client`); expected failure: `TestKnownRetiredKeysForgeTheLatestPriceBesideASlowEndpoint` (`client`) |
| [SO211](bugs/SO211-replicas-outvote-a-quiet-book.md) | frozen replicas outvote a quiet book after a start without history | partly fixed. Two vendors that are frozen behind 9 or more replicas each still set a firm price after a start without history. Three rules were built, and each let one wrong vendor remove too many prices. | `TestFrozenReplicasOutvoteNoQuietBookAfterAStartWithoutHistory`, `TestOutlierAtAFirstStartIsIgnoredAfterNineBooks`, and the expected failure `TestKnownManyFrozenReplicasEqualTwoActiveVendors` (`internal/feed`) |
| [CL312](review-history-proofs.md) | A gateway stores past rounds that retired keys have forged | partly fixed. It remains for committees that retired in format 1. The SDKs refuse those rounds, but a reader of plain JSON gets them. | `TestRetiredKeysCannotForgeAPastRoundOfACatchUp`, `TestForgedHandoverRaisesTheAlarmInsteadOfStallingACatchUp` (`internal/gateway`); expected failure: `TestKnownRetiredKeysOfFormat1ForgeAPastRoundOfACatchUp` (`internal/gateway`) |
| [KE18](bugs/KE18-retired-keys-answer-by-time.md) | Retired keys answered reads by time beyond their term, and forged rounds of it | partly fixed. In format 2, past rounds and bundles need a proof under unretired keys. In format 1, an offline audit accepts retired keys. | `TestRetiredKeysCannotForgeABundle` (`client`), `TestRetiredKeysCannotForgeHistoryOfTheirTerm` (`client`); expected failure: `TestKnownRetiredKeysForgeABundleOfFormat1` (`client`) |
| [KE15](bugs/KE15-missed-fork-alarm.md) | Both SDKs could miss or forget a fork alarm | partly fixed. In format 2, an endpoint without a proof of descent serves no price. In format 1, the SDKs can still miss a fork. | `TestOtherBranchServesNoPriceWithoutItsProof` (`client`); expected failure: `TestKnownOtherBranchOfFormat1ServesItsLatestRound` (`client`) |
| [CL70](bugs/CL70-proxy-hides-branch.md) | Behind a proxy, a read by round moved a client to the other branch | partly fixed. In format 2, each answer is proven against the checkpoint. Format 1 has no such proof. | `TestOtherBranchServesNoRoundBeforeTheCheckpoint` (`client`), `TestOtherBranchServesNoRoundAfterTheCheckpoint` (`client`); expected failure: `TestKnownProxyHidesTheOtherBranchOfFormat1` (`client`) |
| [CL205](bugs/CL205-http2-couples-history-and-latest.md) | Over HTTP/2, reads of history stopped reads of the latest price | partly fixed. At most 4 lists run at once, and on a link that is too slow for those, a latest read can still time out. | `TestHistoryOnASaturatedLinkStopsNoLatestRead` (`client`); expected failure: `TestKnownFourListsOnASlowLinkStopALatestRead` (`client`) |
| [KN7](bugs/KN7-firm-reports-over-50-bps.md) | Firm reports are over 50 bps off without a vendor fault | open. The true price of a thin pair jumps after the final poll, which only a later poll or a stream can show. An unreviewed proof says that no report with a bound is right in every such run. That also caused 3 of 280,000 certified prices. | The expected failure `TestKnownJumpAfterTheFinalPollEqualsACalmMarket` (`internal/feed`) |
| [KN15](bugs/KN15-adapters-never-read-a-live-vendor.md) | No adapter has read a live vendor | open | None is possible: it needs live vendors, and no error is known |
| [KN20](bugs/KN20-liveness-of-restarts.md) | Restarts are slow beside faulty members, and probably have more liveness defects | open | expected failure: `TestKnownFaultyMemberDelaysARestart` (`internal/protocol/scenarios/recovery`) |
| [KN22](bugs/KN22-untested-overload-and-blocked-panic.md) | A panic can block on a full standard error, and some overloads are untested | partly fixed. It remains for a pipe that the process may not open again, and for a file on a hung disk. Three overloads are untested. | `TestPanicEndsTheProcessWhileNothingReadsItsStandardError`, `TestLogStillWaitsForASlowReaderOfTheStandardError` (`internal/support/logqueue`). No expected failure: it needs a hung disk, or a pipe of another user |
| [KN25](bugs/KN25-saturated-validators-miss-a-crash.md) | In a crash, saturated validators give rounds without estimates | partly fixed. The protocol and the sample no longer wait behind the decoding of streams. Streams that a process cannot keep up with still expire. | `TestBacklogOfAStreamDelaysNoOtherGoroutine` (`internal/feed/stream`). No expected failure: it needs a lack of real CPU time, which virtual time cannot cause |
| [CO840](bugs/CO840-period-below-two-delays.md) | A period below two delays publishes old rounds | open | expected failure: `TestKnownPeriodBelowTwoDelaysPublishesOldRounds` (`internal/protocol/scenarios/load`) |
| [KN26](bugs/KN26-halt-outlasts-its-streams.md) | A trading halt outlasts the loss of every stream, and a wild outlier removes a bound | open | The expected failures `TestKnownHaltOutlastsTheLossOfEveryStream` and `TestKnownWildOutlierRemovesABound` (`internal/feed`). The slow pings have KE24's |
| [KN28](bugs/KN28-targets-missed-or-unshown.md) | Some performance targets are missed, or were not measured again | open | None is possible: the targets are times on real machines, which benchmarks measure |
| [KN38](bugs/KN38-contracts-are-unaudited.md) | The contracts are unaudited, and parts of them are untested | open | None is possible for the audit, and no defect is known |
| [RV5](bugs/RV5-no-owner-of-a-deadline.md) | No component owns a round's deadline | partly fixed. Every wait for an entry ends within one [time budget](time-budget.md). Failed views are outside it, and the cutoff counts a slow seal only in part. | `TestRoundWithASlowSealDoesNotWaitForAThinPair`, `TestWithheldEntriesForAThinPairDelayAMinorityOfTheRounds` (`internal/protocol/scenarios/inclusion`); expected failure: `TestKnownSlowSealAndAWithheldRevealMissTheDeadline` (`internal/protocol/scenarios/inclusion`) |
| [SO77](bugs/SO77-noisy-vendor.md) | a vendor with noisy errors unprices books that have few orders | open. It has returned with the sound price rules, and its test is now an expected failure of SO83: 227 reports are not firm instead of at most 2. | `TestKnownNoisyVendorUnpricesBooksWithFewOrders` (`internal/feed`) |
| [SO82](bugs/SO82-noisy-rate-vendor.md) | one noisy vendor of a rate unprices directly quoted pairs | open. It has returned with the sound price rules, and its test is now an expected failure of SO92: 9 of 15 reports are not firm instead of none. | `TestKnownNoisyVendorOfARateUnpricesDirectBooks` (`internal/feed`) |
| [OP304](costs-of-a-start.md) | A restart waited 2 s for absent members, which skipped rounds at short periods | open. It has returned with the [discovery](discovery.md#cost), whose wait of 3 s costs three rounds of 1 s after a power loss. That wait limits forks from old disks. | `TestPowerLossBesideAnAbsentMemberResumesAfterTheDiscovery` (`internal/protocol/scenarios/recovery`), which allows the wait; expected failure: `TestKnownPowerLossBesideAnAbsentMemberLosesDueRounds` (`internal/protocol/scenarios/recovery`) |

## Assumptions

Each of these looks exactly like a run without the fault, and is stated in [the guarantees](../docs/guarantees.md#assumptions).

| ID and journal file | Bug | State | Test |
|---|---|---|---|
| [CO102](bugs/CO102-copy-wins-while-peers-restart.md) | a refused copy replaces its running original while other members restart | assumption. A key runs in one process at a time. With two, a starting member that cannot dial the original keeps the first that connects, and reports each process to the other. | `TestRestartedMemberPrefersTheProcessAtTheSavedAddress`, `TestMemberThatMeetsTheCopyFirstKeepsOneProcessAndReportsBoth` (`internal/p2p`) |
| [CO420](disk-syncs.md) | A wiped validator with a clock far behind commits twice | assumption. A start on a lost disk with a clock 46 s behind is outside the assumption about old disks, but the simulator's generator can combine the two, and then reports two commits. | `oracle-sim trace 45202697` at fa030f4b |
| [KE3](bugs/KE3-wrong-beside-frozen.md) | one wrong vendor beside a frozen one sets the price | assumption. The random case is fixed, and the age shows the rest. A healthy market gives the same input: one busy book and two quiet ones at a constant price. | `TestKnownAmbiguousInputsSetAWrongPrice` (`internal/feed`) |
| [KE5](bugs/KE5-frozen-everywhere.md) | a pair that is frozen at every vendor stays priced | assumption. The age shows the silence. A healthy market gives the same input: a quiet pair between two orders. | `TestKnownAmbiguousInputsSetAWrongPrice` (`internal/feed`) |
| [KE11](bugs/KE11-other-wrong-prices.md) | two wrong vendors, late vendors, dispersion and last trades | assumption. Dispersed venues are fixed, except SO281. A healthy market gives the same input: two right vendors and a wrong one, or no move after the last trade. | `TestBoundsCoverDispersedVenues` (`internal/feed`), `TestKnownAmbiguousInputsSetAWrongPrice` (`internal/feed`), `TestKnownLastTradesMissALaterMove` (`internal/feed`) |
| [KE12](bugs/KE12-early-round-looks-fresh.md) | A round that was certified early later looked fresh to the SDKs | assumption. A round that was certified early has the bytes of a timely one. | `TestEarlyRoundIsFreshForANewClientOnlyAtItsDate` (`client`) |
| [KE19](bugs/KE19-halt-of-14-days.md) | after a halt of 14 days, validators exit and gateways stop following | assumption. The gateway's expected failure is deleted. | `TestRunningGatewayDoesNotExtendAnExpiredChain` (`internal/gateway`) |
| [KE22](bugs/KE22-healthy-coverage.md) | healthy pairs miss 99.9% priced | assumption. A book that is the only narrow one, or the only one with recent orders, is the same input as one wrong vendor. Missing prices that the books would allow are SO280. | `TestOnlyNarrowBookEqualsAWrongVendorInsideWideBooks`, `TestOnlyBookWithRecentOrdersEqualsAWrongVendorBesideFrozenOnes` (`internal/feed`) |
| [KE23](bugs/KE23-start-without-history.md) | a start without history unprices quiet pairs | assumption. Books without an order since a first start are the same input as frozen ones, so the member abstains. | `TestKnownAmbiguousInputsUnpriceAHealthyPair` (`internal/feed`) |
| [KP1](bugs/KP1-lost-votes-on-a-third.md) | lost votes on a third of the weight halt the chain | assumption. If the quorum needs members that have lost their logs, it waits for `oracle accept-data-loss`, which can drop a round and cannot give one two values. | `TestLostLogsOfAThirdHaltTheChainUntilOperatorsAccept`, `TestMemberThatReturnsAroundAnAcceptedLossNeitherForksNorHalts` (`internal/protocol/scenarios/recovery`) |
| [KP2](bugs/KP2-early-round.md) | a round that was certified early later looks fresh | assumption. A round that was certified early has the bytes of a timely one. | `TestEarlyRoundEqualsATimelyOneForANodeThatReceivesItLate` (`internal/api`) |
| [KP9](bugs/KP9-exit-after-a-long-outage.md) | a validator exits after an outage of over 14 days | assumption. A halt of 14 days looks like isolation beside leaked keys, so nodes need a new checkpoint. | `TestKnownValidatorExitsAfterAnOutageOfOver14Days` (`internal/node`), `TestTrustOfAnExpiredRootEndsWithTheFirstCurrentRound` (`internal/node`) |
| [KP10](bugs/KP10-halted-handover.md) | a handover halts if the new quorum stops before its first round | assumption. The handover round drops a change whose quorum is not following. A stop after that approval, or a silent one just before it, halts the chain. | `TestChangeToAStoppedQuorumIsDropped` (`internal/protocol/scenarios/sync`) |
| [KP19](bugs/KP19-copy-replaces-the-original.md) | a copy of a validator replaces a paused or partitioned original | assumption. A key runs in one process at a time. A member with two counts as faulty, because a copy cannot tell a partitioned original from a stopped one. | `TestCopyOfARunningValidatorNeverSigns` (`test/operations`) |
| [OP122](bugs/OP122-old-copies-ignore-new-members.md) | old copies did not wait for members that joined later | assumption. If a third is rolled back across a handover, a node that knows of it must be reachable during the [discovery](discovery.md). Otherwise both committees publish. | `TestForkRaisesTheAlarmAndIsResolved`, `TestSnapshotsOfAllHomesLoseNoRoundOfTheGateway` (`test/operations`) |
| [OP235](bugs/OP235-answer-before-queued-votes.md) | an override drops a round that only a paused member's sockets hold | assumption. After an accepted loss, a round stays in the chain only if a reachable validator, a gateway in `peer.gateways` or a restore supplies it. Otherwise it is `unknown`, and never gets another value. | `TestAcceptedLossOfTheNewestRoundMakesItAnOrphan` (`test/operations`) |
| [SO61](bugs/SO61-bias-unprices-a-round.md) | one polled vendor that turns wrong unprices every pair for a round | assumption. The onset is the same input as a freeze of the other vendors before a move, so that round is not firm. | `TestKnownBiasThatBeginsBeforeTheFinalPollUnpricesARound` (`internal/feed`) |
| [SO143](bugs/SO143-wrong-vendor-at-a-first-start.md) | a vendor that is wrong from a first start unprices quiet books | assumption. Two vendors that are frozen behind replicas, beside a right one, give the same input. | `TestVendorThatIsWrongFromTheStartEqualsFrozenReplicas` (`internal/feed`) |
| [KN11](bugs/KN11-caller-chooses-a-round.md) | A contract's caller chooses among the recent rounds | assumption. A contract cannot know of a round that nobody has submitted. | None |

## Fixed

| ID and journal file | Bug | State | Test |
|---|---|---|---|
| [CO1300](bugs/CO1300-gap-keeps-numbers-of-a-dropped-branch.md) | A gap kept the round numbers of a dropped branch | fixed | `TestGapFollowsTheReplacementOfTheRoundAfterIt` (`internal/store`) |
| [SO1313](bugs/SO1313-noise-without-a-date-header.md) | A noisy stream without a `Date` header removed firm prices in a trend | fixed | `TestNoisyVendorWithoutADateHeaderLeavesBusyBooksPriced` (`internal/feed`) |
| [CO1271](bugs/CO1271-store-below-a-pruned-checkpoint.md) | A node whose rounds ended before its checkpoint never caught up once no peer had that round | fixed | `TestNeededMemberPassesACheckpointThatNoMemberHas` (`internal/node`) |
| [CO1240](bugs/CO1240-failing-views-exceed-the-frame-rate.md) | Honest members exceeded the frame rate at 250 ms, and closed their connections | fixed | `TestFailingViewsStayWithinTheFrameRateOfAShortPeriod` (`internal/protocol/scenarios/load`) |
| [CO1270](bugs/CO1270-lagging-upstream-counts-as-failed.md) | A gateway reported healthy upstreams as unavailable | fixed | `TestUpstreamThatLacksTheRoundOfATranscriptHasNotFailed` (`internal/gateway`) |
| [CO1171](bugs/CO1171-logged-round-has-no-reveals.md) | A round from the signers' logs had its reveals on no running node | fixed | `TestNextActiveNodeGetsTheRevealsOfTheLoggedRound` (`internal/node`) |
| [CO1173](bugs/CO1173-launch-with-standbys-hangs.md) | A launch hung if every session went to a member's second node | fixed | `TestPeerThatKnowsOnlyTheAddressOfAStandbyFindsItsActiveNode` (`internal/node`) |
| [CO1241](bugs/CO1241-backfill-replaces-catch-up.md) | A non-member's backfill request replaced its catch-up request | fixed | `TestBackfillDoesNotReplaceTheCatchUpOfANonMember` (`internal/node`) |
| [CO313d](bugs/CO313d-gateway-keeps-no-stored-round.md) | A gateway stayed on a dropped branch if it could keep none of its rounds | fixed | `TestGatewayLeavesABranchOfWhichALostRestartKeepsNoStoredRound` (`internal/gateway`) |
| [CL1190](bugs/CL1190-candle-searches-a-certificate-twice.md) | A verified candle at the base of a restart took 11 s beside a slow endpoint | fixed | `TestGoSDKBesideAFaultyEndpoint` (`internal/faulttest/faultproxy`), with the seeds of `make faultproxy` |
| [EV1280](bugs/EV1280-stalled-node-stops-fee-raises.md) | A stalled fallback node stopped every further raise of the tip | fixed | `TestStalledNodeStopsNoRaiseOfTheTip` (`relay/internal/relayer`) |
| [EV1281](bugs/EV1281-relayer-leaves-the-healthy-node.md) | The relayer returned to a node that discards transactions after every update | fixed | `TestNodeThatDiscardsTransactionsDelaysOnlyOneUpdate` (`relay/internal/relayer`) |
| [EV1320](bugs/EV1282-relayer-never-leaves-a-slow-node.md) | One error of a healthy EVM node gave a slow one a whole step | fixed | `TestRelayerLeavesASlowNode` (`relay/internal/relayer`) |
| [EV1321](bugs/EV1282-relayer-never-leaves-a-slow-node.md) | The relayer stayed at a slow EVM node whose latest block was cached | fixed | `TestRelayerLeavesASlowNode` (`relay/internal/relayer`) |
| [CL1121](bugs/CL1121-typescript-view-never-passes-many-handovers.md) | A TypeScript view never got a round after many handovers on a distant link | fixed | `sdk/typescript/test/many-handovers.test.ts` |
| [CL1181](bugs/CL1181-candle-before-a-gap-is-incomplete.md) | In Go, the last candle before an unreadable round could be incomplete | fixed | `TestCandleBeforeAnUnreadableRoundIsComplete` (`client`) |
| [CL1180](bugs/CL1180-verified-candles-at-a-gap.md) | Verified candles failed at a gap, and those before an unreadable round were incomplete | fixed | `TestCandlesBeforeAndAfterAMissingRoundAreComplete` (`client`) |
| [CL1041](bugs/CL1041-check-age-ignores-a-fork.md) | TypeScript's `checkAge` ignored the fork alarm | fixed | `sdk/typescript/test/forks.test.ts` |
| [CO1170](bugs/CO1170-standby-has-no-revocations.md) | A former standby had no copy of the revocations | fixed | `TestRevocationOfAListingOutlastsTheDecisionFile` (`internal/proposals`) |
| [CO1172](bugs/CO1172-failover-during-a-restart.md) | A failover at the decision of a restart halted the chain | fixed | `TestNextActiveNodeGetsTheRoundThatOnlyItsPredecessorHas` (`internal/node`) |
| [SO1160](bugs/SO1161-sample-waits-for-timely-polls.md) | A wait for hung polls made timely vendors late | fixed | `TestAnnouncedSampleWaitsOnlyIfMostPollsAreDelayed` (`internal/feed`) |
| [SO1161](bugs/SO1161-sample-waits-for-timely-polls.md) | Every sample waited for timely polls of over 367 ms | fixed | `TestSlowTimelyPollsDelayNoSample` (`internal/feed`) |
| [CL1123](bugs/CL1123-preempted-range-throws-abort-error.md) | A TypeScript read threw an `AbortError` that its caller had not caused | fixed | `sdk/typescript/test/priority.test.ts` |
| [CL1122](bugs/CL1122-liquidator-never-catches-up.md) | Below a period of 1 s, the example liquidator never recovered from a skipped round | fixed | `TestWaitForSkippedRoundsCausesNoFurtherWait` (`examples/liquidator/engine`) |
| [OP1142](bugs/OP1142-automatic-approvals-deadlock.md) | Nodes filled their automatic approvals with different listings, so none had a quorum | fixed | `TestNodesAtTheirLimitApproveTheSameListings` (`internal/proposals`) |
| [OP1141](bugs/OP1141-later-listing-is-never-checked.md) | Beside 12 unpriced listings, no node checked a later one | fixed | `TestEveryUnpricedListingIsChecked` (`internal/proposals`) |
| [CO1100](bugs/CO1100-corrected-clock-fences-other-members.md) | A clock that was once ahead prolonged the fence of every other member | fixed | `TestCorrectedClockDoesNotProlongTheFenceOfAnotherMember` (`internal/protocol/scenarios/recovery`) |
| [CO1021](bugs/CO1021-exclusion-wait-expires-blocked-rounds.md) | The wait after an exclusion let the following rounds expire | fixed | `TestWaitForCommitsEndsBeforeABlockedRoundExpires` (`internal/protocol/scenarios/pacing`) |
| [CO1022](bugs/CO1022-silent-member-delays-a-restart.md) | A silent member beside a fenced one stalled the chain for over a deadline | fixed | `TestSilentMemberBesideAFencedOneDelaysNoRestartBeyondADeadline` (`internal/protocol/scenarios/recovery`) |
| [OP801](bugs/OP801-active-before-recovered.md) | A restarted validator reported `active` while it marked fresh values as stale | fixed | `TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt` (`internal/protocol/replica`) |
| [CL1120](bugs/CL1120-view-never-passes-many-handovers.md) | A Go view never got a round after many handovers on a distant link | fixed | `TestSubscriptionPassesMoreHandoversThanFitInOneTimeout` (`client`) |
| [CL1040](bugs/CL1040-iterators-join-two-branches.md) | Iterators joined the rounds from before and after a truncation | fixed | `TestIteratorEndsAtATruncationThatIsAcknowledgedDuringItsLoop` (`client`) |
| [OP941](bugs/OP941-socket-stays-non-blocking.md) | A node made a socket non-blocking that it shared with its parent | fixed | `TestSocketOfTheParentProcessStaysBlockingAndGetsThePanic` (`internal/support/logqueue`) |
| [DA600](bugs/DA600-dashboard.md) | The dashboard showed an outdated open candle in a halt, and had smaller faults (DA602 to DA606) | fixed | `sdk/typescript/test/dashboard/missing-data.test.ts` |
| [KN13](bugs/KN13-candle-extremes-are-unproven.md) | An endpoint could hide a verified candle's true extremes and gaps | fixed | `TestEndpointCannotHideTheExtremesOrGapsOfACompleteCandle` (`client`) |
| [CO1104](bugs/CO1104-standby-cannot-take-the-session-back.md) | A cut-off standby kept the session while the quorum needed its member | fixed | `TestStandbyOfANeededMemberReplacesAnUnhealthyNode` (`internal/node`) |
| [CO1103](bugs/CO1103-standby-is-behind-the-log.md) | A failover during a round halted the chain | fixed | `TestNextActiveNodeGetsTheRoundThatOnlyItsPredecessorHas` (`internal/node`) |
| [SC932](bugs/SC932-distant-stream-is-late.md) | A timely stream without timestamps is late if its round trip exceeds 400 ms | fixed | `TestDistantStreamWithoutTimestampsIsTimely` (`internal/feed`) |
| [SO931](bugs/SO931-two-wrong-vendors-look-dispersed.md) | Two of three vendors that are wrong in different pairs remove all firm prices | fixed | `TestTwoVendorsThatStayWrongInDifferentPairsShowNoDispersion` (`internal/feed`) |
| [SO281](bugs/SO281-same-dispersed-vendors.md) | Dispersed venues gave a firm price 62 bps off | fixed | `TestDispersedVenuesOnOneSideOfTheMarketGiveNoFirmPrice`, `TestTwoOfThreeVendorsShowADispersion`, `TestBoundsReachTheMarketFromTheEdgeOfADispersion` (`internal/feed`) |
| [SO607](bugs/SO607-outlier-erases-a-crash.md) | One outlier erased a crash that the validators had already seen | fixed | `TestOutlierErasesNoEarlierMoveOfItsVendor`, `TestFrequentOutliersBesideFrozenVendorsHideNoMove`, `TestOutlierThatUndoesAMoveDoesNotHideIt` (`internal/feed`) |
| [SC1](bugs/SC1-old-polls-in-a-fall.md) | Old polls gave firm prices in a falling market | fixed | `TestBoundsOfSlowPollsContainTheStartOfAFall`, `TestBoundsOfABusyHostContainTheStartOfAFall`, `TestEarlySampleContainsTheStartOfAFall`, `TestBoundsOfAShortStallContainTheStartOfAFall` (`internal/feed`) |
| [HI1193](bugs/HI1193-fresh-before-the-rounds-of-a-current-third.md) | A validator on an old snapshot served an old round as fresh while it fetched the later ones | fixed | `TestCurrentThirdEndsTheDiscoveryOnlyOnceItsRoundsAreStored` (`internal/protocol/replica`) |
| [OP1291](bugs/OP1291-backup-copies-temporary-files.md) | The documented backup of the history failed while a member proposed a change | fixed | None. It was a race in a command of the manual |
| [OP1292](bugs/OP1292-withheld-file-shows-no-connections.md) | After the approval of a listing's file, the status called every member disconnected | fixed | `TestReplicaWithoutDocumentsReportsNoMissingMember` (`internal/home/admin`) |
| [OP1191](bugs/OP1191-doctor-ignores-damaged-decisions.md) | `doctor` passed a home whose damaged decisions prevent a start | fixed | `TestTruncatedDecisionsFailTheHome` (`internal/cli/doctor`) |
| [OP1192](bugs/OP1192-command-of-another-release.md) | A committee command beside a validator of 0.3.0 said only "404 page not found" | fixed | `TestMissingRouteNamesTheOtherRelease` (`internal/home/admin`) |
| [OP1140](bugs/OP1140-backup-forgets-a-revocation.md) | A restored backup approved a listing that the operator had revoked | fixed | `TestRevocationOfAListingOutlastsTheDecisionFile` (`internal/proposals`) |
| [CO1102](bugs/CO1102-signer-refuses-the-next-address.md) | One start with a clock two days ahead kept a member with a signer out | fixed | `TestAddressFromAFastClockIsReplacedAfterTheCorrection` (`internal/signer`) |
| [CO1101](bugs/CO1101-gateway-start-with-a-fast-clock.md) | A gateway that started with a fast clock stayed stale after the correction | fixed | `TestGatewayThatStartsWithAFastClockIsFreshAfterTheCorrection` (`internal/gateway`) |
| [CO910](bugs/CO910-dropped-change-is-scheduled-unseen.md) | A dropped change could be scheduled again without a wait for its handover | fixed | `TestHandoverIsAwaitedAfterApprovalsOfADroppedChange` (`internal/protocol/signing`) |
| [ST911](bugs/ST911-large-transcripts-are-never-repaired.md) | No peer supplied a large transcript for a repair | fixed | `TestRepairGetsATranscriptThatExceedsItsShareOfThePeriod` (`internal/protocol/blocksync`) |
| [CL943](bugs/CL943-price-history-joins-two-branches.md) | `GetPriceHistory` joined the pages from before and after a truncation | fixed | `TestPriceHistoryHasNoDroppedRoundAfterATruncationBetweenItsPages` (`client`) |
| [ST940](bugs/ST940-waiting-stream-survives-a-truncation.md) | A stream that waited during a truncation sent a round of the new branch | fixed | `TestStreamThatWaitsDuringATruncationSendsNoRoundOfTheNewBranch` (`internal/api`) |
| [ST856](bugs/ST856-committee-read-races-with-its-write.md) | A read of a committee during its write reported a damaged copy | fixed | `TestReadOfACommitteeDuringItsWriteRewritesNoCopy` (`internal/store`) |
| [ST855](bugs/ST855-start-syncs-every-transcript-directory.md) | A start synced every transcript directory | fixed | `TestStartSyncsOnlyTheRecentTranscriptDirectories` (`internal/store`) |
| [ST854](bugs/ST854-proof-index-skips-backfilled-rounds.md) | The index of proofs never covered backfilled rounds | fixed | `TestIndexReturnsToBackfilledRoundsAndDamagedSlots` (`internal/store`) |
| [ST853](bugs/ST853-series-of-an-unlisted-pair-reads-every-block.md) | A series page read every block of a range that does not list its pair | fixed | `TestScanOfAnUnlistedPairReadsNoBlockOfAnArchive` (`internal/store`) |
| [ST852](bugs/ST852-pruning-rebuilds-the-term-index.md) | Each pruned archive made the API rebuild its index of all terms | fixed | `TestTermIndexOutlastsThePruningOfRoundsThatItCovers` (`internal/api`) |
| [ST851](bugs/ST851-handover-backfill-is-quadratic.md) | The backfill of handovers decoded every later committee for each one | fixed | `TestBackfillOfHandoversReadsEachCommitteeAFewTimes` (`internal/store`) |
| [CL850](bugs/CL850-audit-ignores-unreachable-endpoints.md) | With unreachable endpoints, the audit of a bundle passed a dropped round | fixed | `TestAuditOfADroppedRoundFailsIfNoEndpointAnswers` (`client`) |
| [ST604](bugs/ST604-missing-transcript-causes-scans.md) | One missing transcript made a gateway read its later history again and again | fixed | `TestShortCatchUpWithItsTranscriptsStartsNoBackfill`, `TestNewMissingTranscriptsHaveTheirOwnBackoff` (`internal/gateway`) |
| [ST603](bugs/ST603-backfill-from-a-validator-stalls.md) | At 16,384 pairs, a gateway's backfill from a validator stalled | fixed | `TestValidatorAdmitsConcurrentHistoryRequestsAtTheMostPairs` (`internal/api`), `TestPageKeepsItsFirstPartDuringAnOverload`, `TestBackfillResumesSoonAfterALongOverload`, `TestPageOfLargeRoundsFitsInOneResponse` (`internal/historysync`) |
| [ST602](bugs/ST602-history-pages-time-out.md) | At 16,384 pairs, verified history timed out at a validator | fixed | `TestHistoryPageShrinksOnceAfterATimeout`, `TestHistoryPageHasFewerRoundsWithManyPairs` (`client`), the last two tests of `sdk/typescript/test/history.test.ts`, `TestHeaderReadsDecodeNoResultsAndTheCheckFindsTheirDamage` (`internal/store`) |
| [ST601](bugs/ST601-resumed-subscribers-never-catch-up.md) | After one reconnection, most of 10,000 subscribers never caught up | fixed | `TestSubscribersAtOneRoundShareItBeyondTheCache`, `TestReplaysLoadRoundsInAscendingPassesAndFreeTheirSlots`, `TestUrgentStepWaitsForOneResumedSubscriber`, `TestCompactResultsHaveABaseThatIsNotCached` (`internal/api`) |
| [CO752](bugs/CO752-fastest-gateway-cuts-the-history.md) | The fastest gateway decided where the history of an empty validator starts | fixed | `TestEmptyMemberLetsASourceOfRoundOneAnswerBeforeItJumps` (`internal/protocol/replica`) |
| [CO753](bugs/CO753-restart-ignores-the-gateway-of-another-member.md) | A restart dropped served rounds while one member was still asking its gateway | fixed | `TestGatewayThatClaimsLaterRoundsDelaysARestartByOneStallTimeout` (`internal/protocol/replica`) |
| [CO754](bugs/CO754-checkpoint-blocks-the-rounds-of-a-gateway.md) | A renewed checkpoint kept a validator from taking any round of its gateway | fixed | `TestMembersOnOldDisksFetchTheRoundsOfTheirGateway` (`internal/node`) |
| [CO755](bugs/CO755-orphan-stops-a-validator-with-a-checkpoint.md) | A round of a dropped branch made an intact validator with a correct checkpoint exit | fixed | `TestOrphanThatContradictsTheCheckpointBlamesItsSender` (`internal/historysync`) |
| [ST605](bugs/ST605-idle-connections-exhaust-files.md) | Idle connections stopped a node that had few file descriptors | fixed | `TestOpenFileLimitBelowTheReservedDescriptorsIsRefused`, `TestConnectionLimitLeavesFilesForTheNode` (`internal/api`) |
| [CO750](bugs/CO750-empty-validators-skip-the-history-of-a-gateway.md) | Empty validators jumped over the whole history of their gateway | fixed | `TestMembersOnOldDisksFetchTheRoundsOfTheirGateway` (`internal/node`), `TestEmptyMemberLetsASourceOfRoundOneAnswerBeforeItJumps` (`internal/protocol/replica`) |
| [KN6](bugs/KN6-empty-node-needs-a-pruned-round.md) | An empty node could not start if every peer had pruned round 1, or the round of its checkpoint | fixed | `TestEmptyStoreStartsAfterACheckpointThatEverySourceHasPruned` (`internal/historysync`), `TestEmptyMemberStartsAtTheOldestRoundOfItsPeers` (`internal/node`) |
| [CO606](bugs/CO606-stale-seal-ballot-stops-validators.md) | One faulty member stopped every honest validator, and erased a transcript | fixed | `TestCompleteBlockOfAStaleSealIsNoBallot` (`internal/protocol/restart`) |
| [CO603b](bugs/CO603b-served-rounds-become-skipped.md) | A restart on a handover proved served rounds `skipped` (also KN2) | fixed | `TestRoundsBeforeTheRestartOfAnUncertifiedHandoverAreUnknown` (`internal/protocol/replica`), `TestUncertifiedHandoverFencesTheNextCommitteeUntilItsRestart` (`internal/protocol/signing`) |
| [CO870](bugs/CO870-backward-step-ends-the-fence.md) | A backward step of one clock ended the fence, and its member committed twice | fixed | `TestBackwardStepOfOneClockEndsNoFence` (`internal/protocol/scenarios/recovery`) |
| [CL751](bugs/CL751-abandoned-incarnation-narrows-truncation.md) | A restart from an abandoned incarnation drops rounds below the reported range | fixed | `TestRestartFromAnAbandonedIncarnationReportsTheRoundsThatItHadDropped`, `TestSDKsAgreeOnTheRangeOfARestartFromAnEarlierIncarnation` (`client`) |
| [CO751](bugs/CO751-dropped-handover-is-certified-later.md) | A handover that was dropped, and certified after a second rollback, proves served rounds `skipped` | fixed | `TestVotesForADroppedHandoverGiveNoRoundTwoValues`, `TestRoundsAfterALateHandoverAreUnknown`, `TestRoundsAfterAnEndorsedHandoverAreUnknown` (`internal/protocol/replica`) |
| [CO600b](bugs/CO600b-restarts-around-a-handover-halt.md) | Two power losses around a handover halted a quorum with intact disks | fixed | `TestRestartOfTheNextCommitteeOutlastsAPowerLoss` (`internal/protocol/replica`) |
| [CO607](bugs/CO607-unlinked-restart-proof-blocks-sync.md) | One proof of a restart stopped a member's catch-up, and the quorum halted | fixed | `TestProofOfARestartWithAnUnlinkedBaseStopsNoCatchUp` (`internal/protocol/replica`) |
| [CO611](bugs/CO611-earlier-restart-is-ignored.md) | After rollbacks to different snapshots, an intact validator stayed on a dropped branch | fixed | `TestIntactMemberFollowsAnEarlierRestartToTheBaseOfALaterOne` (`internal/protocol/replica`) |
| [CO610](bugs/CO610-certificate-of-an-unreadable-base.md) | A validator exited when a base's certificate arrived while that round was unreadable | fixed | `TestCertificateOfAnUnreadableBaseStopsNoValidator` (`internal/node`) |
| [CO612](bugs/CO612-retired-keys-stop-a-lagging-validator.md) | One peer with retired keys could stop a validator that was behind its checkpoint | fixed | `TestRoundOfRetiredKeysThatContradictsTheCheckpointIsDropped` (`internal/protocol/replica`), `TestReplicaCanRefuseAContradictionByRetiredKeys` (`internal/node`) |
| [CO613](bugs/CO613-lost-committee-files-fail-an-append.md) | The loss of both files of the current committee could stop a running node | fixed | `TestAppendNeedsNoFileOfTheCommitteeInOffice` (`internal/store`) |
| [CO605](bugs/CO605-served-round-lost-with-one-disk.md) | One lost disk of four left a served round `unknown` for good (also HI600) | fixed | `TestServedRoundOutlastsTheOnlyDiskWithItsCertificate` (`internal/protocol/replica`), `TestEndorsementsKeepOneValueAndRecoverCertifiedRounds` (`internal/protocol/signing`) |
| [HI606](bugs/HI606-handover-lost-with-a-departing-member.md) | A served handover stayed `unknown`, while its departing holder reported `retired` | fixed | `TestDepartingMemberRetiresOnceTheMembersHoldItsCertificate` (`internal/protocol/replica`) |
| [HI607](bugs/HI607-late-certificate-is-not-fetched.md) | A base's late certificate was not fetched after 16 restarts, or after another handover (also CO608) | fixed | `TestEveryUncertifiedBaseGetsItsCertificate` (`internal/historysync`), `TestManifestListsEachBaseUntilItsCertificateArrives` (`internal/store`) |
| [KN18](bugs/KN18-read-error-stops-a-truncation.md) | A truncation stopped the validator at a read error, or filled its disk (also RV4) | fixed | `TestTruncationSucceedsAndDeletesNothingThatAFaultHides`, `TestOrphansShareTheFilesOfTheirTranscriptsAndOutlastRetention` (`internal/store`) |
| [HI601b](bugs/HI601b-gap-hides-stored-handovers.md) | A gap hid a stored handover, so no client could verify the fresh prices of that node (also OP600 and ST600) | fixed | `TestHandoverInAGapIsServedAfterAStoredOne` (`internal/historysync`) |
| [OP611](bugs/OP611-restarts-before-the-checkpoint-are-not-served.md) | A node had no restart before its checkpoint or retention, so a truncated client got no latest price (the nodes' part of CL602) | fixed | `TestRestartsBeforeTheCheckpointAreBackfilledAndServed` (`internal/historysync`), `TestRetentionKeepsTheFirstHeaderOfEachRestart` (`internal/store`) |
| [CO313b](bugs/CO313b-gateway-waits-below-a-gap.md) | A gateway stayed stale for up to 128 rounds below a gap of its upstream, and for good on a dropped branch | fixed | `TestGatewayJumpsOverTheFewRoundsThatItsUpstreamLacks`, `TestGatewayLeavesADroppedBranchBesideAnUpstreamThatStartedAfterTheRestart` (`internal/gateway`) |
| [CO313c](bugs/CO313c-gateway-stays-on-a-dropped-branch.md) | A gateway stayed on a dropped branch if its upstreams had lost the restart, or pruned its committee's rounds | fixed | `TestGatewayLeavesABranchWhoseRestartEveryUpstreamHasLost`, `TestGatewayLeavesADroppedBranchAfterItsCommitteeHasHandedOver` (`internal/gateway`) |
| [CO920](bugs/CO920-lying-upstream-hides-rounds.md) | After any restart, one lying upstream made a gateway hide its rounds | fixed | `TestUnlinkedRoundHidesNoStoredRoundBeforeOtherSourcesHaveHadTime` (`internal/historysync`) |
| [CO601](bugs/CO601-old-disks-fork-beside-a-checkpoint-member.md) | Old disks forked the chain beside a connected member that knew of the handover (also OP607) | fixed | `TestProvenHandoverEndsAllRestartsOfItsCommittee` (`internal/protocol/replica`) |
| [CO609](bugs/CO609-saved-addresses-are-not-dialed.md) | Old disks forked the chain, because they never dialed their saved addresses (also OP609) | fixed | `TestConnectedNodeDialsTheFormerPeersThatItNeeds` (`internal/p2p`) |
| [CO602](bugs/CO602-restart-ignores-pending-members.md) | Old disks restarted before their handshakes with the pending members had ended | fixed | `TestLagProofsDelayARestartOnlyAsFarAsTheyProveALag`, `TestDiscoveryStartsAgainWithEachNewQuorum` (`internal/protocol/replica`) |
| [OP612](bugs/OP612-jump-fails-after-many-handovers.md) | Old disks forked the chain if the committees since then exceeded one response | fixed | `TestHandoversOfAJumpSpanSeveralResponses` (`internal/protocol/blocksync`) |
| [OP603](bugs/OP603-acceptance-drops-rounds-of-a-connected-member.md) | An accepted loss dropped the whole history that a connected member held | fixed | `TestEmptyMemberStartsAtTheOldestRoundOfItsPeers` (`internal/node`) |
| [HI604](bugs/HI604-old-snapshots-serve-a-fresh-regression.md) | Validators on old snapshots served an old round as fresh | fixed | `TestLagProofsDelayARestartOnlyAsFarAsTheyProveALag` (`internal/protocol/replica`) |
| [KN3](bugs/KN3-old-logs-truncate-rounds-of-a-gateway.md) | Old disks dropped served rounds that a gateway held | fixed | `TestMembersOnOldDisksFetchTheRoundsOfTheirGateway` (`internal/node`), `TestGatewayThatClaimsLaterRoundsDelaysARestartByOneStallTimeout` (`internal/protocol/replica`) |
| [RV1](bugs/RV1-catch-up-needs-pruned-rounds.md) | A validator truncated its whole chain or stayed on a dropped branch after a retention | fixed | `TestMemberThatHasPrunedTheBaseJumpsToIt`, `TestNeededMemberLeavesABranchWhoseRestartNoPeerHas` (`internal/node`) |
| [CL1](bugs/CL1-view-replays-backlog.md) | A TypeScript view replayed its backlog | fixed | "a view skips ..." and "waitForRound reads the socket ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL2](bugs/CL2-command-waits-for-lock.md) | A command printed a stale price as fresh after its checkpoint write | fixed | `TestCommandsCheckTheAgeAfterABoundedCheckpointWrite` (`internal/cli`) |
| [CL3](bugs/CL3-shared-refusal.md) | A published round was reported as not published | fixed | `TestReadOfAPublishedRoundDoesNotShareAnEarlierRefusal` (`client`); "a read of a published round shares no earlier refusal ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL4](bugs/CL4-ambiguous-json.md) | An audit bundle with a forged price verified | fixed | `TestVerifyRoundJSONRejectsAmbiguousDocuments` (`client`) |
| [CL5](bugs/CL5-damaged-checkpoint.md) | One flipped bit in a checkpoint raised a fork alarm | fixed | `TestDamagedCheckpointRaisesNoFork` (`client`); "a damaged checkpoint raises no fork" (`sdk/typescript/test/forks.test.ts`) |
| [CL6](bugs/CL6-slow-clock-failover.md) | A slow clock kept a view on a paused gateway | fixed | `TestSlowClockDoesNotDelayAFailover` (`client`); "a slow clock does not keep ..." (`sdk/typescript/test/subscription.test.ts`) |
| [CL7](bugs/CL7-stalled-average.md) | An endpoint stalled a Go average | fixed | `TestShortPagesEarnAnAverageNoLongerAttempt` (`client`) |
| [CL8, OP16](bugs/CL8-first-round-cannot-be-audited.md) | the round after a gateway's checkpoint could not be exported or audited | fixed | `TestGatewayServesTheRoundOfItsCheckpointAndAuditsTheNext` (`internal/gateway`) |
| [CL9](bugs/CL9-fork-across-handover.md) | Neither SDK detected a fork across a handover | fixed | `TestForkAcrossAHandoverIsDetected` (`client`); "a fork is detected if ..." (`sdk/typescript/test/forks.test.ts`) |
| [CL10](bugs/CL10-subscriber-expires.md) | A client expired while its subscription replayed history | fixed | `TestSubscriptionThatReplaysHistoryKeepsItsRootCurrent` (`client`); "a subscription that replays history ..." (`sdk/typescript/test/subscription.test.ts`) |
| [CL11](bugs/CL11-view-ends-on-bad-answer.md) | One malformed answer ended a TypeScript view | fixed | "a view retries after a malformed first answer" (`sdk/typescript/test/subscription.test.ts`) |
| [CL12](bugs/CL12-lagging-is-unverifiable.md) | A lagging gateway was reported as unverifiable | fixed | `TestEndpointThatCatchesUpDuringAnAverageIsNotUnverifiable` (`client`); "a lagging endpoint is unavailable ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL13](bugs/CL13-view-stops-on-delisted-pair.md) | A TypeScript view stopped on a gateway that did not know a delisted pair | fixed | "a subscription omits a delisted pair ..." (`sdk/typescript/test/subscription.test.ts`) |
| [CL14](bugs/CL14-dead-idle-connections.md) | Dead idle connections stopped latest reads for 95 s | fixed | `TestDeadIdleConnectionsFailOnlyOneRead` (`client`) |
| [CL15](bugs/CL15-last-price-unverifiable.md) | TypeScript's last price blamed healthy gateways | fixed | "a pair that gets its price back ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL16](bugs/CL16-view-behind-client.md) | A view returned an older latest round than its client | fixed | `TestViewIsNotBehindALatestReadOfItsClient`, `TestWaitForRoundReturnsNoSupersededRound` (`client`); "a view of ... is not behind a latest read" (`sdk/typescript/test/freshness.test.ts`) |
| [CL17](bugs/CL17-stream-stays-on-lagging-gateway.md) | Streams stayed on a gateway that was 10 s behind | fixed | `TestSubscriptionLeavesAnEndpointThatFallsBehindGradually` (`client`); "a subscription leaves an endpoint that keeps it behind ..." (`sdk/typescript/test/subscription.test.ts`) |
| [CL18](bugs/CL18-average-retains-memory.md) | An endpoint made a Go average retain gigabytes | fixed | `TestAverageRetainsNoPaddingOfItsPages` (`client`) |
| [CL19](bugs/CL19-paced-history.md) | A slow endpoint delayed history in proportion to the rounds | fixed | `TestSlowEndpointDelaysHistoryByOneTimeout` (`client`); "a short page is returned only if ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL20](bugs/CL20-watch-ignores-signals.md) | `oracle watch` ignored signals while its consumer did not read | fixed | `TestWatchEndsOnASignalWhileItsOutputIsBlocked` (`internal/cli`) |
| [CL21](bugs/CL21-incomplete-delistings.md) | Both SDKs cached an incomplete list of delistings | fixed | [the successor of LateDelistingsOfAnotherEndpointServeLaterReads](replaced-tests-go-sdk.md) (`client`); "an endpoint that failed to report its delistings ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL22](bugs/CL22-octal-round-flags.md) | Round flags with a leading zero were octal | fixed | `TestRoundFlagsAreDecimal` (`internal/cli`) |
| [CL23](bugs/CL23-stale-recent-average.md) | A recent average succeeded on a round that had become stale | fixed | `TestRecentAverageThatBecomesStaleDuringTheReadFails` (`client`); "a recent average that becomes stale ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL24](bugs/CL24-delisted-is-unknown.md) | History and watch called a delisted pair unknown | fixed | `TestHistoryOfADelistedPairIsDelisted` (`client`); `TestPairThatWasAddedAndRemovedIsDelistedInEveryCommand` (`internal/cli`) |
| [CL25](bugs/CL25-subscribe-after-other-branch.md) | `SubscribeAfter` ignored a parent of another branch | fixed | `TestSubscribeAfterAParentOfAnotherBranchRaisesAFork` (`client`) |
| [CL26](bugs/CL26-failed-output.md) | Text output that could not be written gave status 0 | fixed | `TestFailedOutputFailsTheCommand` (`internal/cli`) |
| [CL27](bugs/CL27-slow-disk-expires-checkpoint.md) | On a slow disk the commands' checkpoint expired in use | fixed | `TestCommandCompletesASlowCheckpointWriteAfterItsOutput` (`internal/cli`) |
| [CL40](bugs/CL40-pending-checks-stop-commands.md) | Pending fork checks accumulated until every command failed | fixed | [the successor of CompleteForkChecksConfirmsSlowChecks](replaced-tests-go-sdk.md), [the successor of ReadWaitsForASlowBranchCheckThatCannotBePostponed](replaced-tests-go-sdk.md), [the successor of SaveDoesNotRestoreACheckThatAnotherProcessHasConfirmed](replaced-tests-go-sdk.md), [the successor of MinRoundHeaderLeavesNoPendingCheck](replaced-tests-go-sdk.md) (`client`); "a read waits for a slow branch check ...", "a matching Oracle-Min-Round ..." (`sdk/typescript/test/hidden-branches.test.ts`) |
| [CL41](bugs/CL41-view-returns-held-round.md) | TypeScript waitForRound returned a superseded round after a blocked event loop | fixed | "waitForRound waits for the next connection ...", "the backlog of a failed connection ..." (`sdk/typescript/test/freshness.test.ts`) |
| [CL42](bugs/CL42-pending-check-repeats-fork.md) | A pending check repeated the alarm after the recovery from a fork | fixed. No check is pending. | `TestDeletedCheckpointEndsTheAlarmOfAnAbandonedBranch` (`client`), `TestPendingChecksOfEarlierReleasesAreIgnored` (`client`) |
| [CL43](bugs/CL43-inherited-check-hides-fork.md) | An inherited fork check used up the wait of the read | fixed | [the successor of InheritedBranchCheckDoesNotDelayTheCheckOfARead](replaced-tests-go-sdk.md) (`client`) |
| [CL44](bugs/CL44-commands-cancel-fork-check.md) | No command completed a slow fork check | fixed | [the successor of CommandWaitsForASlowForkCheck](replaced-tests-go-sdk.md), [the successor of PriceThatBecomesStaleDuringTheForkChecksIsReportedAsStale](replaced-tests-go-sdk.md) (`internal/cli`), [the successor of CompleteForkChecksReportsAFork](replaced-tests-go-sdk.md) (`client`) |
| [CL50](bugs/CL50-contradicting-endpoint-serves-price.md) | An endpoint that had shown another branch still served its price | fixed | [the successor of EndpointThatContradictsTheCheckpointServesNoPriceBeforeTheProof](replaced-tests-go-sdk.md) (`client`); "an endpoint that contradicts the checkpoint ..." (`sdk/typescript/test/hidden-branches.test.ts`) |
| [CL51](bugs/CL51-slow-link-hides-fork.md) | On a slow link, the SDKs returned the other branch's price | fixed. With a node of an earlier release, KE15 applies. | [the successor of NodeOfAnotherBranchThatRefusesTheCheckServesNoPrice](replaced-tests-go-sdk.md) (`client`); "a node of another branch ..." (`sdk/typescript/test/hidden-branches.test.ts`) |
| [CL52](bugs/CL52-complete-fork-checks-misses-fork.md) | `CompleteForkChecks` could return no error after a fork | fixed | [the successor of CompleteForkChecksReportsAForkThatWasProvedBeforeTheCall](replaced-tests-go-sdk.md), [the successor of CompleteForkChecksIncludesInheritedChecksWithoutANewRound](replaced-tests-go-sdk.md) (`client`); "completeForkChecks confirms ..." (`sdk/typescript/test/hidden-branches.test.ts`) |
| [CL53](bugs/CL53-pending-check-is-lost.md) | A pending fork check was lost without an answer of the right endpoint | fixed | [the successor of EndpointOfTheEarlierBranchConfirmsNoPendingCheck](replaced-tests-go-sdk.md), [the successor of SaveWithAFullListKeepsTheChecksOfAnotherProcess](replaced-tests-go-sdk.md) (`client`); "an endpoint of the earlier branch ...", "a header does not become the newest ..." (`sdk/typescript/test/hidden-branches.test.ts`) |
| [CL54](bugs/CL54-running-client-ignores-fork-file.md) | A running client ignored the fork file of another process | fixed | `TestRunningClientTakesOverTheForkFileOfAnotherProcess` (`client`) |
| [CL60](bugs/CL60-last-price-waits-for-hung-endpoint.md) | Beside a hung endpoint, TypeScript's `getLastPrice` took a timeout | fixed | "a stale last price needs no answer of a second endpoint" (`sdk/typescript/test/isolation.test.ts`) |
| [CL71](bugs/CL71-history-load-hides-branch.md) | History load made a validator omit `Oracle-Min-Round` | fixed. KE15 applies to a slow disk, and to a flood of urgent requests. | `TestSmallReadsOvertakeHistoryButNoUrgentStep` (`internal/api/httpserver`), `TestSmallRangesHaveTheirOwnPriority` (`internal/api`) |
| [CL72](bugs/CL72-fork-error-printed-twice.md) | a command printed the fork error twice | fixed | `TestCommandsReportAForkOnce` (`internal/cli`) |
| [CL90](bugs/CL90-hung-fork-check-stalls-command.md) | One endpoint's hung fork check stalled a command | fixed. A command has no check left after its read. | `TestAnotherEndpointSuppliesAWithheldProof` (`client`) |
| [CL100](bugs/CL100-new-view-returns-superseded-round.md) | A new view first returned the superseded round of a lagging gateway | fixed | `TestNewViewsAndSubscriptionsSkipTheSupersededRoundOfLaggingEndpoints` (`client`), "a new view or subscription skips ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL101](bugs/CL101-restarted-gateway-waits-for-hung-endpoint.md) | After a gateway's restart, a hung second endpoint delayed each latest read by 5 s | fixed | `TestHungEndpointBarelyDelaysACurrentOneThatFlagsItsRoundAsStale`, `TestFlaggedRoundYieldsToANewerOneThatIsNotOverdue` (`client`), "a hung endpoint barely delays ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL102](bugs/CL102-unlisted-pair-is-unavailable.md) | After a gateway's restart, TypeScript reported an unlisted pair as `unavailable` | fixed | "the whole round proves an unlisted pair ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL104](bugs/CL104-shared-checkpoint-forgets-branch.md) | With a shared checkpoint file, a clean restart forgot the engine's branch | fixed | [the successor of CloseKeepsACheckOfAHeaderThatANewerSharedCheckpointSupersedes](replaced-tests-go-sdk.md) (`client`) |
| [CL105](bugs/CL105-concurrent-read-is-superseded.md) | Concurrent TypeScript reads returned the superseded round of a lagging gateway | fixed | "concurrent latest reads all wait ...", "getPairs asks ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL106](bugs/CL106-idle-client-saves-no-checkpoint.md) | The checkpoint was not saved while no round arrived | fixed | `TestCheckpointIsSavedBeforeItsRoundIsReturned`, `TestIdleClientRepeatsAFailedWriteWithinAMinute` (`client`) |
| [CL107](bugs/CL107-dashboard-keeps-abandoned-branch.md) | After the fork procedure, an open dashboard showed the abandoned branch's price | fixed | "the end of a fork discards ...", "a tab that was hidden ..." (`sdk/typescript/test/dashboard/health.test.ts`) |
| [CL121](bugs/CL121-restarted-lagging-node-history.md) | A lagging gateway's past rounds were unreadable after its restart | fixed | [the successor of SyncingEndpointServesRoundsBeforeTheCheckpoint](replaced-tests-go-sdk.md) (`client`); "a syncing endpoint serves ..." (`sdk/typescript/test/hash-links.test.ts`) |
| [CL122](bugs/CL122-dropped-handover-hides-the-alarm.md) | After a fork that dropped a handover, a subscription hung without the alarm | fixed | [the successor of BranchWithoutTheHandoverRaisesForkError](replaced-tests-go-sdk.md) (`client`); "a branch without the handover ..." (`sdk/typescript/test/hash-links.test.ts`) |
| [CL123](bugs/CL123-header-pages-time-out.md) | Reads of a retired term failed if concurrent, or on a slow link | fixed | `TestConcurrentReadsOfARetiredTermSucceedOnASlowLink` (`client`); "concurrent reads of a retired term ..." (`sdk/typescript/test/hash-links.test.ts`) |
| [CL124](bugs/CL124-canceled-read-cancels-a-poll.md) | A canceled TypeScript read made the next one return a superseded round | fixed | "a canceled read does not cancel the poll ..." (`sdk/typescript/test/lagging-endpoint.test.ts`) |
| [CL130](bugs/CL130-refresh-skips-a-branch-check.md) | A refresh at a pruned endpoint hid a fork from reads of history | fixed | `TestRefreshAtAPrunedEndpointHidesNoFork` (`client`); "a refresh at a pruned endpoint hides no fork ..." (`sdk/typescript/test/hash-links.test.ts`) |
| [CL131](bugs/CL131-failed-refresh-admits-retired-keys.md) | After a failed refresh, retired keys forged past rounds | fixed. An endpoint that missed the cross-check is asked every second, and before history under a stale checkpoint. | `TestHonestEndpointExposesRetiredKeysAfterItsOutage` (`client`), `TestRetiredKeysDoNotKeepAClientAfterAnOutageOfTheHonestEndpoint` (`client`) |
| [CL132](bugs/CL132-hash-links-do-not-span-endpoints.md) | A subscription hangs if no single endpoint links its round to the current committee | fixed | [the successor of HashLinksSpanEndpoints](replaced-tests-go-sdk.md), `TestSubscriptionSpansNodesWithPartsOfARetiredTerm`, [the successor of HashLinksOfAnotherEndpointAdmitNoForgedRound](replaced-tests-go-sdk.md) (`client`); "the hash links of a ... span endpoints" (`sdk/typescript/test/hash-links.test.ts`) |
| [CL133](bugs/CL133-canceled-refresh-starves-history.md) | In a halt beside a hung endpoint, reads of history with a short deadline always failed | fixed | `TestShortDeadlinesReadHistoryInAHaltBesideAHungEndpoint` (`client`); "a refresh completes although its caller has aborted" (`sdk/typescript/test/hash-links.test.ts`) |
| [CL134](bugs/CL134-short-deadline-never-links.md) | Reads of a retired term with a short deadline never succeeded on a slow link | fixed | [the successor of ShortDeadlinesLinkARetiredTermOnASlowLink](replaced-tests-go-sdk.md) (`client`); "header pages shrink after a cancellation" (`sdk/typescript/test/hash-links.test.ts`) |
| [CL200](bugs/CL200-behind-answer-skips-a-branch-check.md) | An endpoint counted as behind a postponed check although it served a later round | fixed | [the successor of EndpointWithALaterRoundIsNotBehindAPostponedCheck](replaced-tests-go-sdk.md) (`client`); "an endpoint with a later ... is not behind a postponed check" (`sdk/typescript/test/hash-links.test.ts`) |
| [CL201](bugs/CL201-cached-round-outlives-a-retirement.md) | A forged round stayed in the cache after the client had seen its keys retire | fixed | [the successor of CachedRoundNeedsHashLinksOnceItsCommitteeHasRetired](replaced-tests-go-sdk.md) (`client`); "a cached round needs hash links ..." (`sdk/typescript/test/hash-links.test.ts`) |
| [CL202](bugs/CL202-hash-links-outlive-their-anchor.md) | Hash links from a forged anchor stayed valid after the client had seen its keys retire | fixed | [the successor of HashLinksFromAStaleCheckpointEndWithItsCommittee](replaced-tests-go-sdk.md) (`client`); "hash links from a stale checkpoint end with its committee" (`sdk/typescript/test/hash-links.test.ts`) |
| [CL203](bugs/CL203-fork-checks-skip-an-endpoint.md) | `CompleteForkChecks` skipped the endpoint that could prove a fork | fixed | [the successor of CompleteForkChecksAsksTheNextEndpointAfterAPrunedOne](replaced-tests-go-sdk.md) (`client`); "completeForkChecks asks the next endpoint ..." (`sdk/typescript/test/required-checks.test.ts`) |
| [CL204](bugs/CL204-subscribe-after-skips-branch-checks.md) | `SubscribeAfter` delivered rounds of the other branch before the alarm | fixed | [the successor of SubscribeAfterDeliversNoOtherBranchBeforeTheCheckpoint](replaced-tests-go-sdk.md) (`client`) |
| [CL206](bugs/CL206-sequential-checks-stall-history.md) | A faulty endpoint's postponed checks stalled history at an honest one | fixed. No check is postponed. | `TestPendingChecksOfEarlierReleasesAreIgnored` (`client`) |
| [CL207](bugs/CL207-behind-answer-repeats-the-refresh.md) | Beside a hung endpoint, each read of history at a lagging one waited for a refresh | fixed | [the successor of EndpointBehindTheCheckpointServesHistoryBesideAHungOne](replaced-tests-go-sdk.md) (`client`); "an endpoint behind the checkpoint serves history ..." (`sdk/typescript/test/required-checks.test.ts`) |
| [CL208](bugs/CL208-damaged-pending-check-blocks-history.md) | A damaged `committee_hash` in `FILE.pending` blocked reads of history | fixed | [the successor of DamagedPendingCheckBlocksOnlyTheOtherBranch](replaced-tests-go-sdk.md) (`client`); "a damaged pending check ..." (`sdk/typescript/test/required-checks.test.ts`) |
| [CL220](bugs/CL220-denial-hides-a-last-price.md) | one denial hid a last price whose proof was slow or failed | fixed | [the successor of DenialDoesNotHideALastPriceWhoseProofFails](replaced-tests-go-sdk.md) (`client`); "a denial does not hide ..." (`sdk/typescript/test/last-price.test.ts`) |
| [CL221](bugs/CL221-hedged-proofs-of-a-last-price.md) | last prices failed with three healthy gateways | fixed | [the successor of LongProofOfALastPriceIsNotHedgedAndStartsWithASmallPage](replaced-tests-go-sdk.md) (`client`); "a long proof ..." (`sdk/typescript/test/last-price.test.ts`) |
| [CL222](bugs/CL222-last-price-outlives-a-retirement.md) | the proof of a last price outlived the retirement of its keys | fixed | [the successor of LastPriceIsVerifiedAgainOnceItsCommitteeHasRetired](replaced-tests-go-sdk.md) (`client`); "the proof of a last price is repeated ..." (`sdk/typescript/test/last-price.test.ts`) |
| [CL223](bugs/CL223-handover-forgets-a-last-price.md) | after a handover, a denial hid a last price that Go had proven | fixed | [the successor of DenialDoesNotHideAKnownLastPriceAfterAHandover](replaced-tests-go-sdk.md) (`client`) |
| [CL224](bugs/CL224-queued-pages-time-out-in-turn.md) | each queued page of a hung endpoint took its own timeout | fixed | "a hung endpoint fails all queued pages ..." (`sdk/typescript/test/header-pages.test.ts`) |
| [CL225](bugs/CL225-hung-proof-outlasts-a-deadline.md) | an endpoint with hung history stalled every last price | fixed in format 2. A last price is one hedged request for its round. | `TestHungHistoryOfOneEndpointDelaysALastPriceByOneHedge` (`client`) |
| [CL226](bugs/CL226-cached-reads-expire-a-client.md) | a client that read only cached rounds expired | fixed | [the successor of ReadsOfALinkedCachedRoundAdvanceAnAgingCheckpoint](replaced-tests-go-sdk.md) (`client`); "reads of a linked, cached round ..." (`sdk/typescript/test/hash-links.test.ts`) |
| [CL230](bugs/CL230-subscription-trusts-a-match-before-the-fork.md) | A new subscription delivered the other branch after a match before the fork | fixed | [the successor of MatchBeforeTheForkDoesNotReplaceTheBranchCheckOfASubscription](replaced-tests-go-sdk.md) (`client`); "a match before the fork ..." (`sdk/typescript/test/required-checks.test.ts`) |
| [CL231](bugs/CL231-linked-cached-round-waits-for-a-refresh.md) | A cached, hash-linked round waited for a refresh in an outage | fixed | [the successor of LinkedCachedRoundNeedsNoRefresh](replaced-tests-go-sdk.md) (`client`); "a linked, cached round ..." (`sdk/typescript/test/hash-links.test.ts`) |
| [CL260](bugs/CL260-first-pages-saturate-a-slow-link.md) | concurrent last prices fail on a slow link, with healthy endpoints | fixed in format 2. It downloads one round instead of pages. | `TestLastPricesOfAllPairsShareASlowLink` (`client`) |
| [CL261](bugs/CL261-one-lost-request-fails-queued-pages.md) | one lost request fails every queued page in TypeScript | fixed. The queue of pages is deleted. | "one lost request fails no other read" (`sdk/typescript/test`) |
| [CL262](bugs/CL262-probe-restores-a-hung-endpoint.md) | a probe restores an endpoint with hung history during a proof's first page | fixed in format 2. A last price is one hedged request for its round. | `TestHungHistoryOfOneEndpointDelaysALastPriceByOneHedge` (`client`) |
| [CL263](bugs/CL263-deadline-aborts-the-background-refresh.md) | the signal of a cached read aborts TypeScript's background refresh | fixed | "the signal of a completed read does not abort the background refresh" (`sdk/typescript/test/hash-links.test.ts`) |
| [CL300](go-sdk-layers.md) | Retired keys forge the latest price beside an honest endpoint | fixed | `TestRetiredKeysCannotForgeTheLatestPriceBesideAnHonestEndpoint` (`client`) |
| [CL301](go-sdk-layers.md) | A key in the path of an upstream URL is printed | fixed | `TestErrorsHoldNoKeyOfAnEndpoint` (`client`), `TestCommandsPrintNoKeyOfAURL` (`internal/cli`) |
| [CL302](go-sdk-layers.md) | Clients and gateways ignore `Retry-After` | fixed | `TestRetryAfterSuspendsRequests` (`client`) |
| [CL303](go-sdk-layers.md) | `oracle watch A B` does not start once B is delisted | fixed | `TestWatchCommand` (`internal/cli`) |
| [CL304](api-of-format-2.md) | Slow reads fail as stale, and `/v1/pairs` is 503 during a committee change | fixed | `TestSlowFirstReadReturnsACurrentRound` (`client`), `TestPairListWaitsForThePendingCommittee` (`internal/api`) |
| [CL310](review-history-proofs.md) | An uncertified rival base raises the fork alarm instead of a truncation | fixed. KN10 covers the case in which that base is a handover | `TestUncertifiedRivalBaseIsATruncation`, `TestSubscriptionResumesAfterAnUncertifiedRivalBase` (`client`) |
| [CL311](review-history-proofs.md) | `Price.TotalWeight` is 0 in past and last prices | fixed | `TestPastPriceHasTheTotalWeightOfItsCommittee` (`client`) |
| [CL313](review-history-proofs.md) | A forged uncertified base stalls a gateway without an alarm | fixed | `TestForgedRestartCertificateRaisesTheAlarm` (`internal/gateway`) |
| [CL400](review-compaction.md) | A quorum's forged header with an incarnation above its round could never be challenged by a relayer, and hid the fork from a node that had jumped to it | fixed | TestIncarnationAboveItsOwnRoundIsRefused (`relay/internal/contract`), TestNoCertificateProvesAHeaderWithAnIncarnationAboveItsRound (`chain`), "a round whose incarnation exceeds its number is unverifiable" (TypeScript) |
| [CL500](bugs/CL500-oversized-json-is-buffered.md) | An endpoint could make the Go SDK buffer 8 MiB for any JSON answer (also RV6 and KN29) | fixed | `TestDecodeStopsReadingAtTheFirstExcess` (`api/schema`) |
| [CL501](bugs/CL501-dropped-handover-in-typescript.md) | CL9 had returned: the TypeScript SDK took a restart that drops a verified handover for a truncation | fixed | "a restart that drops a verified handover is a fork, ..." (`sdk/typescript/test/restarts.test.ts`) |
| [CL620](review-late-votes-and-checker.md#late-votes) | A round that became stale during the wait for late votes was returned by Go's `GetUpdate`, and served as fresh by `/v1/calldata` | fixed. No release had it | `TestWaitForLateVotesReturnsNoStaleUpdate` (`client`), `TestCalldataIsFlaggedIfItsRoundBecomesStaleDuringTheWaitForLateVotes` (`internal/api`) |
| [CL621](review-late-votes-and-checker.md#late-votes) | At a short period, one endpoint that withheld the late votes made the latest update stale | fixed. No release had it | `TestWaitForLateVotesReturnsNoStaleUpdate` (`client`); "an endpoint that withholds the late votes ..." (`sdk/typescript/test/update.test.ts`) |
| [CO1](bugs/CO1-crash-after-handover-loses-addresses.md) | a crash just after a handover halts the chain, because the new members have lost each other's addresses | fixed | `TestAddressIsSavedBeforeItIsDialed`, `TestFormerMemberSuppliesTheAddressesOfTheMesh` (`internal/p2p`) |
| [CO2](bugs/CO2-joining-node-stays-isolated.md) | a joining node catches up from retired genesis members, and then stays isolated | fixed | `TestFormerMemberSuppliesTheAddressesOfTheMesh` (`internal/p2p`) |
| [CO3, HI5](bugs/CO3-wiped-member-is-rate-limited.md) | a wiped member catches up at 32 KiB/s per peer | fixed | `TestReconnectedPeerFetchesTheHistoryAgainOnceAnHour` (`internal/protocol/blocksync`) |
| [CO4, HI3, OP3, OP29](bugs/CO4-approval-counts-hung-members.md) | validators approve a committee of hung members while they report the approval as withheld | fixed | `TestApprovalWaitsForPausedMembersOfTheNewCommittee`, `TestMemberThatAnswersFromFarBehindIsNotFollowing` (`internal/protocol/replica`) |
| [CO5](bugs/CO5-outsider-statuses-exhaust-memory.md) | peers without a member key make a validator retain over 1 GB | fixed | `TestOnlyHistoryRepliesExceedTheMessageLimit` (`internal/node`), `TestStatusWithOversizedSubscriptionsIsDropped` (`internal/protocol/replica`) |
| [CO6](bugs/CO6-handshake-limit-is-bypassed.md) | concurrent handshakes bypass the limit per address | fixed | `TestConcurrentHandshakesAreAllCharged` (`internal/p2p`) |
| [CO7](bugs/CO7-outsiders-displace-member-sync.md) | outsiders' empty sync requests make a validator drop its members' requests | fixed | `TestNonMemberJobsDoNotDisplaceTheJobOfAMember`, `TestMeshAndNonMemberJobsAlternate` (`internal/node`) |
| [CO8](bugs/CO8-idle-outsiders-block-bootstrap.md) | idle outsider connections keep a validator from starting from its checkpoint | fixed | `TestIdleNonMembersDoNotDelayTheBootstrap` (`internal/node`) |
| [CO9, OP7](bugs/CO9-launch-with-data-directory.md) | a network did not launch with `storage.data_directory` | fixed | `TestInitialLogMovesToTheConfiguredDataDirectoryOnce` (`internal/home`) |
| [CO11](bugs/CO11-expired-pulse-stalls-quorum.md) | a restored quorum publishes nothing for 35 s, and skips a round that is due after the outage | fixed | `TestReturningMemberJoinsTheCommitsOfAStalledRound`, `TestTickQuorumAfterTheOwnCommitDoesNotStopTheTicks` (`internal/protocol/scenarios/pacing`) |
| [CO12](bugs/CO12-restored-committee-has-no-addresses.md) | after the loss of all data directories, a committee without a genesis member never connects | fixed | `TestAddressesOutliveTheLossOfTheAddressFile` (`internal/p2p`), `TestWaitReasonNamesMembersWithoutAnAddress` (`internal/node`) |
| [CO13](bugs/CO13-member-erases-transcripts.md) | a faulty member kept every honest node from storing a transcript | fixed | `TestVoterKeepsTheTranscriptOfASyncedRound` (`internal/protocol/scenarios/recovery`), `TestTranscriptOfACertifiedRoundNeedsItsSealAndCountedReveals` (`internal/protocol/pool`) |
| [CO14](bugs/CO14-damaged-watermark-hides-damage.md) | a log with a damaged slot and watermark passed as intact | fixed | `TestDamagedWatermarkDoesNotHideADamagedSlot` (`internal/store/wal`) |
| [CO15](bugs/CO15-stalled-connection-is-never-redialed.md) | a connection that a proxy stops forwarding is never redialed | fixed | `TestConnectionWithAnUnansweredPingIsClosed` (`internal/p2p`) |
| [CO16](bugs/CO16-outsider-hides-last-round.md) | one outsider keeps a validator that restarts without a quorum from serving its last round | fixed | `TestFetchingEndsWithTheTimeoutOfTheOnlyClaimant` (`internal/protocol/blocksync`), `TestFetchWithoutProgressDoesNotHideTheLatestRound` (`internal/node`) |
| [CO17](bugs/CO17-early-sample.md) | a round that starts early has no price for any pair | fixed | `TestSampleThatComesEarlyHasAPrice` (`internal/feed`) |
| [CO18](bugs/CO18-one-address-discards-the-file.md) | one member's address invalidates every node's address file | fixed | `TestOneBadAddressDoesNotDiscardTheSavedOthers`, `TestUnreadableAddressFileIsKeptUntilItCanBeMerged` (`internal/p2p`) |
| [CO19](bugs/CO19-slow-source-after-pause.md) | after a pause, one slow source blocks the protocol loop | fixed | `TestSourceThatCannotAnswerInTimeIsNotAwaitedAfterAPause` (`internal/feed`) |
| [CO20](bugs/CO20-repeated-commit-suppresses-evidence.md) | an equivocating member suppressed the evidence against it | fixed | `TestCommitWithASecondSignatureDoesNotHideAConflict` (`internal/protocol/pool`) |
| [CO21](bugs/CO21-late-launch-from-copied-homes.md) | a late launch from copied homes halts | fixed. A copied home launches at any time. If it is an old backup, the fence keeps it out of every earlier round. | `TestHomeThatIsFirstCopiedAfterTheLaunchTimeKeepsItsLog` (`internal/home`) |
| [CO22](bugs/CO22-host-move-delays-quorum.md) | a quorum that needed one moved member waited two periods | fixed | [the successor of OneCopiedLogDoesNotDelayABareQuorum](replaced-tests-restarts.md) (`internal/protocol/replica`) |
| [CO40](bugs/CO40-refusal-counts-as-acceptance.md) | a refused copy took over on slow links | fixed | `TestOnlyAMessageOfAMemberEndsTheExclusionOfRefusers` (`internal/node`) |
| [CO41](bugs/CO41-revoke-after-lost-log.md) | `revoke` succeeded falsely after a lost log | fixed | `TestRevokeReportsTheOutcomeOfACommittedApproval` (`internal/cli`), `TestCommitIsUnknownUntilTheRoundOfALostOrCopiedLogIsPublished` (`internal/protocol/replica`), [the successor of OwnCommitThatTheLogLacksProvesALossAtThePriceHeight](replaced-tests-restarts.md) (`internal/protocol/signing`) |
| [CO51](bugs/CO51-hidden-log-counts-as-intact.md) | a log that a volume had hidden counted as intact | fixed | [the successor of LogThatAVolumeHasHiddenIsLost](replaced-tests-recovery.md), [the successor of UnusedLegacyLogIsIntactOnlyBeforeRound1](replaced-tests-recovery.md), [the successor of MirrorOfAnEarlierKeyLosesNoInitialLog](replaced-tests-recovery.md) (`internal/home`), [the successor of StartWithoutTheDataVolumeOutdatesItsLogOnlyBySigning](replaced-tests-recovery.md) (`internal/node`) |
| [CO60](bugs/CO60-displaced-subscribers-stay-in-memory.md) | displaced API subscribers escaped the limits | fixed | `TestDisplacedSubscriberEndsAtOnce` (`internal/api`), `TestDisplacedConnectionsAreBoundedUntilTheyEnd` (`internal/api/httpserver`) |
| [CO61](bugs/CO61-closed-outsiders-leave-read-debt.md) | closed outsiders left an unbounded debt in the shared read limiter | fixed | `TestNewNonMemberAddsNothingToADebtOfTheSharedReadRate` (`internal/p2p`) |
| [CO62](bugs/CO62-refused-copy-takes-joiners.md) | a refused copy took the joining members, and replaced its running original | fixed | `TestRefusedProcessYieldsANewPeerToTheOriginal` (`internal/p2p`) |
| [CO70](bugs/CO70-backlog-rule-keeps-rounds-late.md) | the rule that ends a backlog kept every round late | fixed | `TestBacklogEndsIfMembersDisagreeAboutTheSkip` (`internal/protocol/scenarios/recovery`) |
| [CO100](bugs/CO100-waits-add-up.md) | with thin pairs and slow clocks, faulty members delay every round past its deadline | fixed | `TestWaitsForCommitsAndRevealsMissNoDeadlineAtTheLargestSkew` (`internal/protocol/scenarios/inclusion`) |
| [CO101](bugs/CO101-handover-forgets-exclusions.md) | after a handover, faulty members can exclude the same slow member twice more | fixed | `TestExclusionsOfAMemberOutlastAHandover` (`internal/protocol/round`) |
| [CO121](bugs/CO121-fast-clock-reports-no-prices.md) | a member with a fast clock reports no prices in timely rounds | fixed | `TestMemberWithAClockFarAheadReportsPricesInTimelyRounds` (`internal/protocol/scenarios/pacing`) |
| [CO122](bugs/CO122-late-sample-after-restart.md) | the first round after a start is priced from samples that are periods late | fixed | `TestFirstRoundAfterAStartHasNoLateSample` (`internal/protocol/scenarios/pacing`) |
| [CO123](bugs/CO123-unneeded-member-delays-rounds.md) | a slow member that no pair needs delays every round | fixed | `TestPairThatNeedsAStoppedMemberCausesNoWaitForOthers` (`internal/protocol/scenarios/inclusion`) |
| [CO130](bugs/CO130-three-waits-miss-the-deadline.md) | three waits added up, and the round missed its deadline | fixed while a quorum runs. Its expected failure has no quorum until after the deadline | `TestPairGraceAndCutoffMissNoDeadlineAtTheLargestSkew` (`internal/protocol/scenarios/inclusion`), `TestKnownPairGraceAndCutoffMissTheDeadlineAtTheLargestSkew` (`internal/protocol/scenarios/inclusion`) |
| [CO131](bugs/CO131-corrected-clock-counts-as-fast.md) | a corrected clock counts as fast until the observer restarts | fixed | `TestCorrectedClocksDoNotCountAsFastWhileTheOwnClockStaysAhead` (`internal/protocol/scenarios/pacing`) |
| [CO200](bugs/CO200-two-pauses-hide-a-late-sample.md) | after pauses in two consecutive rounds, a round was priced from a late sample | fixed | `TestPausesInConsecutiveRoundsCauseNoLateSample` (`internal/protocol/scenarios/pacing`) |
| [CO220](bugs/CO220-own-clock-step-empties-a-report.md) | after a step of its own clock, a member reports no prices once | fixed | `TestStepOfTheOwnClockEmptiesNoReport` (`internal/protocol/scenarios/pacing`) |
| [CO221](bugs/CO221-one-network-evicts-handshakes.md) | empty connections from one /24 kept restarted members from connecting | fixed | `TestConnectionsOfOneNetworkEvictNoHandshakeOfAnother`, `TestStalledHandshakesRefuseNoNewAddressOfTheirNetwork` (`internal/p2p`) |
| [CO222](bugs/CO222-move-waits-for-a-retired-member.md) | moved members waited for a retired member of a past pending change | fixed | [the successor of HostMoveDoesNotWaitForTheMembersOfAPastPendingChange](replaced-tests-restarts.md) (`internal/protocol/replica`) |
| [CO223](bugs/CO223-delayed-statuses-hide-a-late-sample.md) | statuses that are all delayed hide a late sample | fixed | `TestDelayOfEveryStatusSinceTheStartHidesNoLateSample` (`internal/protocol/scenarios/pacing`) |
| [CO250](bugs/CO250-copy-wins-after-a-host-crash.md) | a copy replaced its running original after other hosts had crashed | fixed | `TestOriginalKeepsItsConnectionWhileItPingsACrashedProcess` (`internal/p2p`) |
| [CO310](review-overlap.md) | A node truncated a restart's base that it had synced with the restart's proof | fixed | `TestRestartProofBeforeItsSyncedBaseTruncatesNothing` (`internal/protocol/scenarios/pacing`) |
| [CO311](review-overlap.md) | A handover to much faster clocks skips rounds | fixed | `TestHandoverToFasterClocksSkipsNoRound` (`internal/protocol/scenarios/pacing`), `TestRoundsReturnToTheirScheduleAfterAHandoverFromSlowClocks` (`internal/protocol/scenarios/pacing`) |
| [CO315](costs-of-a-start.md) | A faulty peer could take every search of the stored restarts, and one step could read a whole gap | fixed | `TestFaultyPeersCannotTakeEverySearch` (`internal/protocol/restart/policy`), `TestRestartBeforeAGapIsProvenToAValidatorOnTheDroppedBranch` (`internal/node`) |
| [CO400](one-agreement.md) | With a closure of different sets, faulty members could choose among their commits after a reveal | fixed | `TestFaultyMembersCannotChooseACommitAfterAReveal` (`internal/protocol/scenarios/voting`) |
| [CO401](one-agreement.md) | A member could have its closed commit omitted after the reveals without being suspected | fixed | `TestCommitCannotBeWithdrawnAfterARevealWithoutATrace` (`internal/protocol/scenarios/voting`), `TestCommitCannotBeWithdrawnBehindAnOvertakenNotice` (`internal/protocol/scenarios/voting`) |
| [CO403](one-agreement.md) | A member that lost a seal's proposal lacked its proofs, and failed an honest leader's view | fixed | `TestMemberThatLosesAProposalFetchesItsProofs` (`internal/protocol/scenarios/voting`) |
| [CO421](costs-of-a-start.md) | After a crash, the store reported the transcript of a block that had lost as damaged | fixed | `TestTranscriptOfAnotherBlockIsAbsentAndNoDamage` (`internal/store`) |
| [CO440](pacing-clock.md) | A node that left a dropped branch ignored its peers for 8 s | fixed | `TestNodeThatLeavesADroppedBranchFetchesAtOnce` (`internal/protocol/scenarios/pacing`) |
| [CO441](pacing-clock.md) | Below 3 s, two pulses after a gap could split the commits | fixed | none of its own (seed 1267, 5 members, 500 ms) |
| [CO442](pacing-clock.md) | Early samples in a row starved the polls | fixed | `TestRunOfEarlySamplesIsPriced` (`internal/feed`) |
| [CO443](pacing-clock.md) | A lagging new member hid its lost log from the second approval, so a handover halted | fixed | `TestHandoverWaitsForLostLogsOfMembersThatDoNotKnowTheChange` (`internal/protocol/scenarios/pacing`) |
| [CO444](pacing-clock.md) | The simulator's restore did not follow a truncation | fixed. Its restore did not follow a truncation, as `oracle restore` does. | `TestOperatorsRestoreTheMembersOfADroppedBranch` (`internal/protocol/scenarios/recovery`) |
| [CO445](pacing-clock.md) | New members kept echoes of the old committee's ticks, so a round pulsed ahead of every clock, and a rollback signed it twice | fixed | `TestTicksOfThePreviousCommitteeStartNoRound` (`internal/protocol/scenarios/pacing`), `TestHandoverDiscardsAnAmplifiedTick` (`internal/protocol/round`), `TestTickCountsOnlyUnderItsOwnCommittee` (`internal/protocol/round`) |
| [CO450](review-pacing-clock.md) | Clocks that were corrected one after another unpriced rounds at 500 ms, without a faulty member | fixed | `TestCorrectionOfOneClockAfterAnotherUnpricesNoRound` (`internal/protocol/scenarios/pacing`) |
| [CO451](review-pacing-clock.md) | Stated delays sustained each other, so timestamps caught up by about 0.5 s per round instead of half a period | fixed | `TestStatedDelaysDoNotSustainEachOther` (`internal/protocol/scenarios/pacing`) |
| [CO452](review-pacing-clock.md) | After a step back of the own clock, a delayed status kept an old proof, which could hide a late sample | fixed | `TestDelayedStatusRevivesNoProofFromBeforeACorrectionOfTheOwnClock` (`internal/protocol/round`) (internal/protocol/round) |
| [CO453](tick-bound.md) | A start bounded earlier ticks with its stored committee's lead, so a key could sign one round twice after a rollback across a handover to over 300 members | fixed | `TestAnswerAfterAStartCoversTheLeadOfALargerCommittee` (`internal/protocol/scenarios/recovery`) |
| [CO454](review-pacing-clock.md) | Successive committees could share a tag of 32 bits, so that ticks crossed the handover | fixed | None: a collision cannot be built |
| [CO460](cpu-per-round.md) | With overlapping rounds the lab traced reports again with wrong times, and checked the secrecy of only one salt | fixed | `TestOverlappingReportsAreTracedOnceWithTheirReleases` (`internal/faulttest/lab/child`) |
| [CO461](cpu-per-round.md) | Irregular samples of a backlog made a feed abstain on every pair | fixed with CO442 and CO462. The cause is inferred from a reproduction | `TestIrregularSamplesOfABusyQuoteArePriced` (`internal/feed`) |
| [CO462](cpu-per-round.md) | At 1 s, a sample before its round's only poll made every busy quote overdue | fixed | `TestIrregularSamplesOfABusyQuoteArePriced` (`internal/feed`) |
| [CO480](review-views-and-proposals.md) | In short epochs, listings that faulty members approved without an announcement could take each handover from a removal | fixed | `TestUnannouncedApprovalOfAListingCannotDisplaceARemoval` (`internal/proposals`) |
| [CO481](review-views-and-proposals.md) | Announcements and nullify votes sent in advance failed the view of an honest leader that proposed early | fixed | `TestEarlyAnnouncementsCannotFailAnHonestLeader` (`internal/protocol/scenarios/voting`) |
| [CO482](review-views-and-proposals.md) | `revoke ID` left a file approved that the node could not announce | fixed | `TestRevocationOfAnAnnouncedProposalNamesItsFile` (`internal/proposals`) |
| [CO483](proposals-through-the-network.md#removals-beside-other-changes) | Faulty members could make a removal stale by completing the quorum of a change of that member's weight | fixed | `TestChangeOfWeightDoesNotMakeARemovalOrAReplacementStale` (`internal/proposals`) |
| [CO484](proposals-through-the-network.md#removals-beside-other-changes) | With over 16 approved documents, a node omitted the highest hashes without a message, even a removal | fixed | `TestFullReportKeepsARemovalAndNamesTheOmittedDocuments` (`internal/proposals`) |
| [CO600](review-unlinked-rounds.md#defects) | After its connections had stalled, one faulty peer could make a node jump without a proof | fixed. No release had it | `TestOutdatedClaimsAllowNoJumpWithoutAProof` (`internal/protocol/scenarios/recovery`) |
| [CO603](review-unlinked-rounds.md#defects) | A logged ballot whose base lay in a gap counted as lost data after the backfill, which could halt the chain | fixed. No release had it | `TestLoggedBallotInAGapIsNoLossAfterTheBackfill` (`internal/protocol/signing`) |
| [DA1](bugs/DA1-prices-after-lost-disk.md) | old prices stay in full color on a node without rounds | fixed | "a node that has lost its rounds shows no earlier prices" (`sdk/typescript/test/dashboard`) |
| [DA2](bugs/DA2-chart-after-checkpoint.md) | the chart is empty after a start from a checkpoint | fixed | "the chart and the changes start at a node's first round" (`sdk/typescript/test/dashboard`) |
| [DA3](bugs/DA3-chart-of-another-pair.md) | a chart is shown under another pair's name | fixed | "a chart is never shown under another pair's name" (`sdk/typescript/test/dashboard`) |
| [DA4](bugs/DA4-spare-weight-bound.md) | a lower bound of the spare weight is shown as a lost quorum | fixed | "a disconnected member that had abstained does not lower the spare weight" (`sdk/typescript/test/dashboard`) |
| [DA5](bugs/DA5-own-node-by-name.md) | the own node is identified by its name | fixed | "the own node is identified by its key" (`sdk/typescript/test/dashboard`) |
| [DA6](bugs/DA6-held-time-in-halt.md) | a held time inside a halt has no stale mark | fixed | "a time inside a halt is marked as stale" (`sdk/typescript/test/dashboard`) |
| [DA7](bugs/DA7-change-lags.md) | the change belongs to an earlier round than the price | fixed | "a change is that of the shown price while its base loads" (`sdk/typescript/test/dashboard`) |
| [DA8](bugs/DA8-current-time-is-yesterday.md) | the current time of day selects yesterday | fixed | "a time of day just after the last status is today" (`sdk/typescript/test/dashboard`) |
| [DB1](bugs/DB1-unpriced-pair-hides-the-risk.md) | One unpriced pair hides the dashboard's "At risk" alert | fixed | "an unpriced pair hides neither ..." (`sdk/typescript/test/dashboard/health.test.ts`) |
| [DB2](bugs/DB2-wrong-pair-and-unclear-messages.md) | The dashboard selects the wrong pair, and has unclear messages | fixed | The browser tests of `sdk/typescript/test/dashboard` |
| [HI1](bugs/HI1-transcript-lost-after-kill.md) | a kill lost a served round's transcript on every node | fixed | `TestRoundIsNotStoredBeforeItsTranscript` (`internal/node`), `TestVoterKeepsTheTranscriptOfASyncedRound` (`internal/protocol/scenarios/recovery`), `TestRoundIsNotStoredBeforeTheVoteThatDecidedIt` (`internal/node`), `TestOwnVoteIsLoggedBeforeItsRoundIsStored` (`internal/protocol/scenarios/recovery`) |
| [HI2](bugs/HI2-older-round-served-as-fresh.md) | after a disk fault, a validator served an older round as fresh | fixed | `TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt` (`internal/protocol/replica`), [the successor of NodeIsRecoveredOnlyPastTheRoundsThatItMayHaveServed](replaced-tests-restarts.md) (`internal/protocol/recovery`) |
| [HI4](bugs/HI4-gateway-lacks-pending-committee.md) | a gateway behind a gateway lacked the pending committee for a period | fixed | `TestPendingCommitteeIsFetchedAgainBeforeTheNextRound` (`internal/gateway`) |
| [HI6](bugs/HI6-unknown-pair-while-syncing.md) | a node that is catching up answers `unknown_pair` | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [HI7](bugs/HI7-unsynced-transcripts.md) | a restart did not sync the transcripts of a killed process | fixed | `TestTranscriptAndEvidenceAreSyncedBeforeTheCallReturns` (`internal/store`), `TestOpenSyncsTheDirectoryOfEveryFile` (`internal/store`) |
| [HI8](bugs/HI8-validator-lacks-the-base.md) | A validator whose checkpoint a restart had dropped lacked the base | fixed | `TestValidatorWhoseCheckpointARestartHasDroppedFollowsIt`, `TestNeededValidatorVotesBelowItsDroppedCheckpoint` (`internal/node`) |
| [HI601](review-unlinked-rounds.md#defects) | After a jump to an uncertified base, a hidden round stayed the latest one | fixed. No release had it | `TestJumpToAnUncertifiedBaseServesNoHiddenRoundAsTheLatest` (`internal/store`) |
| [HI602](review-unlinked-rounds.md#defects) | An empty store with a dropped checkpoint did not bootstrap from peers with a shorter chain | fixed. No release had it | `TestNeededValidatorContinuesAfterACrashBeforeTheJumpToTheBase` (`internal/node`) |
| [KE1](bugs/KE1-crash-forgets-move.md) | a kill loses a move that is not saved | fixed | `TestMoveThatACrashForgetsIsOutvotedForAtMostFourMinutes` (`internal/feed`) |
| [KE2](bugs/KE2-misdated-move.md) | a fast clock dates a move too early | fixed | `TestMoveThatAClockErrorMisdatesIsOutvotedForAtMostFourMinutes` (`internal/feed`) |
| [KE4](bugs/KE4-wrong-vendor-in-wide-books.md) | one wrong vendor beside wide books moves a report by over 50 bps | fixed | `TestOneWrongVendorMovesNoPriceBy50Bps` (`internal/feed`) |
| [KE8](bugs/KE8-freeze-before-sample.md) | vendors that freeze just before a sample outvote a move | fixed. A third vendor with recent refuted errors is KE9. | `TestBooksThatHaveJustFrozenCoverAThreefoldFall`, `TestReversalsOfARightWideBookHideNoFallAfterAFreeze`, `TestWildOutlierInOnePairUnpricesBusyBooksOnlyUntilTheirNextOrders` (`internal/feed`) |
| [KE10](bugs/KE10-transient-price.md) | two books freeze at a price between two polls | fixed | `TestBooksThatFrozeAtATransientPriceDoNotOutvoteABusyOne` (`internal/feed`) |
| [KE14](bugs/KE14-forged-run-stays-served.md) | a stored run of forged rounds stayed served, and could not be repaired | fixed. Every read compares the header with its leaf. | `TestForgedRunBeforeADamagedRoundIsNotServed` (`internal/store`) |
| [KE16](bugs/KE16-override-drops-a-round.md) | an override can drop a certified round | fixed. A round that no reachable node holds becomes `unknown`, and its holder keeps it as an orphan and rejoins. | `TestHolderOfDroppedRoundsTruncatesAndRejoins` (`internal/protocol/scenarios/recovery`) |
| [KE17](bugs/KE17-unsynced-watermark.md) | gaps in durability after a power loss | fixed | `TestWritesOfTheWatermarkAreSynchronous` (`internal/store/wal`), `TestDamagedWatermarkDoesNotHideADamagedSlot` (`internal/store/wal`) |
| [KP3](bugs/KP3-old-copy-of-the-log.md) | an old copy of the vote log looks intact | fixed. Every start is fenced, so old logs can truncate history and cannot give a round two values. | `TestSnapshotsOfAnyShareGiveOneValuePerRound`, `TestFixedSeeds` (`internal/protocol/scenarios/recovery`) |
| [KP6](bugs/KP6-withheld-reveals-fail-leaders.md) | withheld reveals fail more than two honest leaders | fixed in the simulated attack, without a proof for every distribution of weights | `TestWithheldRevealsFailAtMostTwoHonestLeaders` (`internal/protocol/scenarios/load`, with `-long`) |
| [KP8](bugs/KP8-needed-member-far-behind.md) | the chain stalls while the quorum needs a member that is far behind | fixed. A member far behind jumps, votes, and backfills. | `TestNeededMemberCatchesUp1500RoundsWithinAPeriod` (`internal/protocol/scenarios/sync`), `TestNeededMemberThatIsFarBehindVotesAndBackfills` (`internal/node`) |
| [KP18](bugs/KP18-failed-sync.md) | after a failed sync, a restart could take unsynced data for durable | fixed | `TestOpenRewritesTheNewestRounds` (`internal/store`), `TestRewriteMakesTheCleanPagesOfAFailedSyncDurable` (`internal/store/disk`), `TestOpenRewritesTheSlots` (`internal/store/wal`) |
| [KP20](bugs/KP20-transcript-lost-by-power-loss.md) | a power loss took a certified round's transcript | fixed | `TestRoundIsNotStoredBeforeItsTranscript` (`internal/node`), `TestVoterKeepsTheTranscriptOfASyncedRound` (`internal/protocol/scenarios/recovery`) |
| [KP22](bugs/KP22-distant-leader-fails-views.md) | a distant honest leader failed every view until the timeouts doubled | fixed | `TestStoredAttacksFail` with `distant-leader-misses-the-proposal-timeout.json` (`internal/faulttest/adversary`) |
| [LB1](lab-measurement.md) | The lab undercounts misses | fixed | `TestInsolventAccountIsMissedInEachRoundWithoutAUsableResult` (`internal/faulttest/lab/report`) |
| [LB2](one-checker.md) | The lab reported omitted entries that a restart of the chain had discarded | fixed | `TestFreezeAfterARestartOmitsTheEntriesOfTheEarlierIncarnation` (`internal/faulttest/lab/child`) |
| [LB622](review-late-votes-and-checker.md#the-merged-checker) | A slow link, or a pause between two ticks, exempted an omitted commit from the check of inclusion | fixed | `TestOnlyAFaultThatCanHideATickExemptsAnOmittedCommit` (`check/verify`) |
| [LB623](review-late-votes-and-checker.md#the-merged-checker) | After a restart from a handover, the lab's freezes listed no entry | fixed | `TestFreezeAfterARestartOmitsTheEntriesOfTheEarlierIncarnation` (`internal/faulttest/lab/child`) |
| [LB624](review-late-votes-and-checker.md#the-merged-checker) | A Byzantine node's forged proof counted as a case of `evidence` | fixed | `TestForgedProofOfAByzantineNodeIsNoCaseOfEvidence` (`internal/faulttest/lab/report`) |
| [LQ1](liquidation-rule.md) | One position without a price shields an account | fixed | `TestPositionWithoutBoundsShieldsOnlyItsOwnValue` (`examples/liquidator/engine`) |
| [LQ2](liquidation-rule.md) | `low` and `high` do not bound the market | fixed. The manual values positions at the certified bounds. | `TestBoundsThatEncloseTheMarketLiquidateNoSolventAccount` (`examples/liquidator/engine`) |
| [OP1, CO10](bugs/OP1-log-of-a-dropped-branch.md) | the chain halted one round after the override of a lost round | fixed | [the successor of OverrideOfALostRoundDropsTheLogOfItsBranch](replaced-tests-restarts.md) (`internal/protocol/replica`), [the successor of RecordsOfAnotherBranchAreDropped](replaced-tests-restarts.md) (`internal/protocol/recovery`), [the successor of CommitForARoundThatTheTipHasReachedIsDropped](replaced-tests-restarts.md) (`internal/protocol/signing`) |
| [OP2](bugs/OP2-restore-omits-pending-committee.md) | `restore` omitted the pending committee | fixed | `TestRestoreStoresThePendingCommittee` (`internal/home/restore`) |
| [OP4](bugs/OP4-override-in-a-backup.md) | a backup contained the override | fixed | [the successor of BackupOfAnOverrideIsRefused](replaced-tests-recovery.md) (`internal/node`), [the successor of OverrideOfAnotherRoundIsRefused](replaced-tests-recovery.md) (`internal/node`) |
| [OP5](bugs/OP5-log-of-another-key.md) | the empty log of `init` counted as intact for a restored key | fixed | [the successor of LogOfAnotherKeyIsLost](replaced-tests-restarts.md) (`internal/protocol/recovery`), [the successor of InitialLogThatIsCopiedAfterTheLaunchIsLost](replaced-tests-recovery.md) (`internal/home`) |
| [OP6](bugs/OP6-override-outlives-its-start.md) | the override stayed in effect at later starts | fixed | [the successor of OverrideEndsWithItsStart](replaced-tests-restarts.md) (`internal/protocol/replica`), [the successor of RestartAfterTheOverriddenRoundNeedsNoOverride](replaced-tests-restarts.md) (`internal/protocol/replica`) |
| [OP8](bugs/OP8-refused-copy-takes-over.md) | a refused copy that starts from a checkpoint takes over when the original restarts | fixed | `TestRefusedCopyWithoutHistoryDoesNotRedial`, `TestRefusalsDuringTheBootstrapSuspendTheNode` (`internal/node`) |
| [OP9](bugs/OP9-revoked-approval-still-counts.md) | an approval counts after `committee revoke` has printed "Revoked" | fixed | `TestRevokeReportsTheOutcomeOfACommittedApproval` (`internal/cli`), `TestWithdrawnApprovalIsCommittedUntilItsRoundIsPublished` (`internal/protocol/replica`) |
| [OP10](bugs/OP10-doctor-skipped-round.md) | `doctor` takes a skipped round for a pruned one | fixed | `TestUpstreamThatSkippedTheNextRoundIsOK` (`internal/cli/doctor`) |
| [OP11](bugs/OP11-restore-accepts-damaged-tail.md) | `restore` exited with 0 while the newest rounds stayed damaged | fixed | `TestRestoreFailsWhileTheNewestRoundsStayDamaged` (`internal/home/restore`) |
| [OP12](bugs/OP12-closed-pair-masks-alert.md) | a locally closed pair hides an unpriced open pair from the alert | fixed | `deploy/alerts_test.yml`; `TestClosedPairHidesNoOpenOne` (`internal/feed`) |
| [OP13](bugs/OP13-doctor-after-genesis.md) | `doctor` passes a stopped node for two periods after the genesis time | fixed | `TestStoppedNodeFailsFromTheGenesisTimeOn` (`internal/cli/doctor`) |
| [OP14](bugs/OP14-late-answer-undoes-override.md) | two halts after an override | fixed. The override is deleted. A restart abandons the interrupted round, so late votes for it have no effect. | `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`) |
| [OP17](bugs/OP17-override-creates-evidence.md) | a recovery left evidence against honest members | fixed. A member that has lost its log never signs the interrupted round again, so it leaves no evidence. | `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`) |
| [OP18](bugs/OP18-doctor-stopped-gateway.md) | `doctor` reports a stopped gateway as running if another node has its port | fixed | `TestGatewayIsNotRunningIfAnotherNodeAnswersOnItsPort` (`internal/cli/doctor`) |
| [OP19](bugs/OP19-four-file-backup.md) | the documented backup does not start every validator | fixed | [the successor of HomeBackupStartsAValidatorWithAPolicyAndSeeds](replaced-tests-recovery.md) (`test/operations`) |
| [OP20](bugs/OP20-activated-change-shown-as-stale.md) | after a start from a checkpoint, an activated change shows as `stale` | fixed | `TestChangeBeforeTheCheckpointStaysActivated` (`internal/home/admin`) |
| [OP21](bugs/OP21-paused-member-completes-old-round.md) | a paused validator certified the round that an override had replaced | fixed | [the successor of PausedMemberNeitherForksNorHaltsAnOverride](replaced-tests-restarts.md) (`internal/protocol/replica`), [the successor of OverdueRoundIsConfirmedByABareQuorum](replaced-tests-restarts.md) (`internal/protocol/replica`) |
| [OP22](bugs/OP22-fork-with-handover.md) | a fork with a handover on one branch raised no alarm in `restore` or on a validator | fixed | `TestRestoreFindsAForkBeforeTheHandoverOfOneBranch` (`internal/home/restore`), `TestConflictUnderAnotherCommitteeIsTracedToAProvableFork` (`internal/node`), `TestOneProvableRoundSufficesForTheForkSearch` (`internal/store/ingest`) |
| [OP23](bugs/OP23-live-backup-lacks-committee.md) | a backup that overlapped a handover did not start | fixed | `TestLostCommitteeOfTheNewestRoundIsTakenFromTheApprovals` (`internal/node`) |
| [OP24](bugs/OP24-marker-hides-restored-history.md) | a checkpoint marker hid history that was copied back | fixed | `TestCheckpointMarkerHidesNoEarlierRound` (`internal/store`) |
| [OP25](bugs/OP25-quorum-margin-counts-nonvoting-member.md) | the quorum margin counts a connected member that cannot vote | fixed | `TestQuorumMarginOmitsConnectedMembersThatDoNotVote`, `TestStalledCatchUpNamesTheMissingRound` (`internal/node`), `TestSilentAndPassiveMembersAreNonVoting` (`internal/protocol/replica`) |
| [OP26](bugs/OP26-interrupted-init.md) | a failed `init` could not be repeated, and `init` overwrote `member.json` | fixed | `TestInterruptedCreateCanBeRepeated` (`internal/home`), `TestFailedCreateLeavesNoKey` (`internal/home`), `TestCreateOverwritesNoFile` (`internal/home`) |
| [OP27](bugs/OP27-override-before-the-checkpoint.md) | the override accepted a store that ended before the home's checkpoint | fixed | [the successor of OverrideBeforeTheCheckpointIsRefused](replaced-tests-recovery.md) (`internal/node`) |
| [OP28](bugs/OP28-backup-revives-approval.md) | a restored backup revives a revoked approval | fixed | [the successor of HomeBackupStartsAValidatorWithAPolicyAndSeeds](replaced-tests-recovery.md) (`test/operations`) |
| [OP30](bugs/OP30-hidden-initial-log.md) | a lost data volume exposed the unused log of `init` | fixed | [the successor of InitialLogThatReappearsAfterTheFirstStartIsLost](replaced-tests-recovery.md) (`internal/home`) |
| [OP40](bugs/OP40-confirmations-never-expire.md) | delayed confirmations forked the documented recovery | fixed | [the successor of ConfirmationsExpireDuringAPause](replaced-tests-restarts.md) (`internal/protocol/replica`) |
| [OP41](bugs/OP41-backup-holds-the-log.md) | the documented backup held the vote log of a renamed data directory | fixed | `TestOldLogsDoNotVoteBelowTheCheckpoint` (`internal/protocol/replica`), [the successor of MemberVotesOnlyAboveItsCheckpoint](replaced-tests-restarts.md) (`internal/protocol/recovery`), [the successor of OverrideBeforeTheCheckpointIsRefused](replaced-tests-recovery.md) (`internal/node`), [the successor of HomeBackupStartsAValidatorWithAPolicyAndSeeds](replaced-tests-recovery.md) (`test/operations`) |
| [OP42](bugs/OP42-initial-log-restored-in-place.md) | the unused log of `init` passed as intact when copied back in place | fixed | [the successor of InitialLogThatReappearsAfterTheFirstStartIsLost](replaced-tests-recovery.md) (`internal/home`) |
| [OP43](bugs/OP43-override-before-handover.md) | an override of a handover round gives one round, and the network halts again | fixed. The override is deleted. A restart continues above every lost vote, so new members need no second step. | `TestDiskFaultsAroundHandoversContradictNoAnswer` (`test`) |
| [OP50](bugs/OP50-restore-stops-at-damaged-round.md) | `restore` fetched nothing from a node whose copy of one older round was damaged | fixed | `TestRestoreFetchesTheRoundsAfterOneThatTheSourceHasLost` (`internal/home/restore`) |
| [OP60](bugs/OP60-legacy-initial-log.md) | the initial log of 4f00945 counted as intact after the upgrade | fixed | [the successor of UnusedLegacyLogIsIntactOnlyBeforeRound1](replaced-tests-recovery.md) (`internal/home`) |
| [OP61](bugs/OP61-lagging-member-after-recovery.md) | the documented recovery stayed halted if a needed intact member lagged | fixed | `TestWaitReasonNamesTheRoundsThatALaggingMemberLacks` (`internal/protocol/recovery`), `TestStalledCatchUpNamesTheMissingRound` (`internal/node`), `TestAThirdOfTheDisksLostWhileAnIntactMemberLags` (`test/operations`) |
| [OP62](bugs/OP62-doctor-during-bootstrap.md) | `doctor` called a validator that waited for its checkpoint's round `not running` | fixed | `TestValidatorThatWaitsForItsCheckpointIsNotCalledStopped` (`internal/cli/doctor`) |
| [OP70](bugs/OP70-live-copy-restored-in-place.md) | a live copy that was restored over the existing home was not lost | fixed | [the successor of OldCopyThatIsRestoredOverTheLogIsLost](replaced-tests-recovery.md), [the successor of MoveOverAnEarlierCopyKeepsTheLog](replaced-tests-recovery.md) (`internal/store/wal`) |
| [OP71](bugs/OP71-move-after-crash.md) | the documented host move after a crash lost a current log | fixed | [the successor of StartAndStopLetACrashedLogWithAnotherModeMove](replaced-tests-recovery.md) (`internal/store/wal`) |
| [OP72](bugs/OP72-unreadable-mirror.md) | an unreadable mirror prevented every start | fixed | [the successor of UnreadableMirrorLosesTheLogOnlyWhileTheErrorLasts](replaced-tests-recovery.md) (`internal/home`) |
| [OP73](bugs/OP73-late-first-start.md) | a late first start after an upgrade or a `chown` ends in the override | fixed. The unused log of any release is intact, whenever it first starts. | `TestInitialLogOfTheFirstReleasesIsIntactAfterTheLaunchTime` (`internal/home`), `TestUpgradeOfHomesThatHaveNeverRun` (`test/operations`) |
| [OP74](bugs/OP74-standby-home.md) | a standby home that was copied before the launch counted as intact later | fixed | [the successor of StandbyCopyFromBeforeTheLaunchIsLostAfterIt](replaced-tests-recovery.md) (`internal/home`) |
| [OP75, OP80](bugs/OP75-move-onto-an-earlier-home.md) | a host move onto a used home lost the current log | fixed. A complete copy of a log is intact, whatever it overwrites. | `TestCopyOverAnotherLogIsIntactOnlyIfItIsComplete` (`internal/store/wal`) |
| [OP81](bugs/OP81-live-backup-from-before-the-upgrade.md) | a live backup from before the upgrade counted as an original | fixed. An old log is fenced like any other, so it can truncate history and cannot give a round two values. | `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` (`test`) |
| [OP82](bugs/OP82-opened-store-before-the-launch.md) | a command that opened the store before the launch defeated the fix of CO9 | fixed. The unused log of every release follows `storage.data_directory`. | `TestInitialLogOfTheFirstReleasesIsIntactAfterTheLaunchTime` (`internal/home`) |
| [OP100](bugs/OP100-override-accepts-unreadable-url.md) | the override accepted a node that could not read its newest rounds | fixed | [the successor of OverrideIsRefusedWhileAURLCannotReadItsNewestRounds](replaced-tests-recovery.md) (`internal/node`), `TestRoundThatContradictsAFormerlyUnreadableOneIsAFork` (`internal/store`) |
| [OP101](bugs/OP101-override-accepts-hung-gateway.md) | the override accepted a gateway whose disk hung before the last rounds | fixed | [the successor of OverrideIsRefusedWhileAURLIsWritingALaterRound](replaced-tests-recovery.md) (`internal/node`) |
| [OP102](bugs/OP102-old-host-after-a-move.md) | the home that a host move leaves behind counts as intact | fixed. The home on the old host is an old log, which is fenced like any other. | `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` (`test`) |
| [OP103](bugs/OP103-renewal-from-a-checkpoint-validator.md) | a checkpoint cannot be renewed from a validator that started from one | fixed. Validators backfill earlier handovers from peers. | `TestEmptyNodesJoinAfterTheWholeGenesisCommitteeHasStopped` (`test`) |
| [OP104](bugs/OP104-first-start-writes-a-running-log.md) | a first start rewrote the log of a running node of 4f00945 | fixed | `TestLogOfARunningNodeInTheDefaultDirectoryIsNotOpened` (`internal/home`) |
| [OP105](bugs/OP105-doctor-hangs-on-a-hung-disk.md) | `doctor` printed nothing while the disk hung | fixed | `TestDiskProbeOfAHungDiskTimesOut` (`internal/cli/doctor`) |
| [OP106](bugs/OP106-second-rsync-skips-the-log.md) | a second rsync after the stop skipped the vote log | fixed | [the successor of CloseChangesTheModificationSecondOfEveryLogFile](replaced-tests-recovery.md) (`internal/store/wal`) |
| [OP111](bugs/OP111-failed-approval-returns.md) | a failed approval survived its revocation | fixed | `TestRevokeRemovesAnApprovalThatAFailedWriteLeftInTheFile` (`internal/home/admin`) |
| [OP120](bugs/OP120-move-declaration-outlives-its-move.md) | the declaration of a move also declared a later backup | fixed | [the successor of OpenOfAConfirmedLogEndsTheDeclarationOfAMove](replaced-tests-recovery.md) (`internal/store/wal`) |
| [OP121](bugs/OP121-old-copies-accept-a-lost-answer.md) | old copies accepted the answer of a member without its disk | fixed | [the successor of OldLogsOnAQuorumDoNotCountTheAnswerOfAMemberWithoutItsDisk](replaced-tests-restarts.md) (`internal/protocol/replica`) |
| [OP123](bugs/OP123-upgrade-before-the-first-round.md) | an upgrade before the first round counted as an old backup | fixed | [the successor of LegacyLogWithoutAStoredRoundIsNoPossibleBackup](replaced-tests-recovery.md) (`internal/node`) |
| [OP124](bugs/OP124-move-to-new-addresses.md) | the manual omitted the seeds for a move of all validators | fixed in the manual | `TestOneSeedReconnectsMembersThatAllChangedTheirAddress` (`test/operations`), which fails without the seed |
| [OP125](bugs/OP125-override-accepts-hung-committee-write.md) | the override accepted a gateway that hung in the write of a committee | fixed | [the successor of OverrideIsRefusedWhileAURLIsWritingACommittee](replaced-tests-recovery.md) (`internal/home/restore`), `TestCommitteeWriteIsReportedUntilItReturns` (`internal/store`) |
| [OP130](bugs/OP130-old-copies-accept-a-joiner-without-its-disk.md) | old copies accepted a pending member without its disk | fixed | [the successor of PossibleBackupWaitsForAPendingMemberWithLostVotes](replaced-tests-restarts.md) (`internal/protocol/recovery`) |
| [OP131](bugs/OP131-move-declaration-survives-a-stop.md) | the declaration of a move survived a clean stop | fixed. A move needs no declaration. | `TestAQuorumMovesAfterACrashWhileTheOtherMemberIsDown` (`test/operations`) |
| [OP132](bugs/OP132-approval-lost-after-a-failed-revocation.md) | an approval after a failed revocation was lost at a restart | fixed | `TestApproveRestoresAnApprovalThatAFailedRevocationRemovedFromTheFile` (`internal/home/admin`) |
| [OP133](bugs/OP133-first-start-before-a-chown.md) | a first start before a `chown` discarded the initial log | fixed | `TestUnreadableLockOfTheDefaultDirectoryFailsTheStartAndKeepsTheLog` (`internal/home`) |
| [OP134](bugs/OP134-doctor-of-a-stopped-node-hangs.md) | `doctor` of a stopped node printed nothing while syncs hung | fixed | `TestHungCheckDoesNotWithholdTheOtherFindings` (`internal/cli/doctor`) |
| [OP135](bugs/OP135-upgrade-after-a-late-first-round.md) | an upgrade after the first round of a late launch counts as an old backup | fixed. No log counts as a backup, so an upgrade waits only for a quorum. | `TestUpgradeWithAQuorumThatNeedsAValidatorFromACheckpoint` (`test/operations`) |
| [OP136](bugs/OP136-override-accepts-a-hung-legacy-gateway.md) | the override accepted a hung gateway of 4f00945 | fixed | [the successor of OverrideIsRefusedByAURLOfAnEarlierRelease](replaced-tests-recovery.md) (`internal/home/restore`) |
| [OP140](bugs/OP140-legacy-backup-over-a-standby-home.md) | old backups that were copied onto standby homes forked the chain | fixed | [the successor of OnlyAnUndeclaredCopyIsAPossibleBackup](replaced-tests-recovery.md) (`internal/store/wal`) |
| [OP200](bugs/OP200-legacy-backup-over-a-new-standby-home.md) | old backups that were copied onto new standby homes forked the chain | fixed | [the successor of LegacyLogOverAnUnusedLogIsAPossibleBackup](replaced-tests-recovery.md) (`internal/store/wal`) |
| [OP201](bugs/OP201-override-beside-an-overdue-round.md) | an override never resumed beside a member with an overdue round | fixed. The override and overdue rounds are deleted. A restart needs no block that its members lack. | `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`) |
| [OP202](bugs/OP202-buffered-votes-halt-an-override.md) | a member that returned after an override halted the chain | fixed | [the successor of BufferedMessagesOfADroppedBranchDoNotHaltAnOverride](replaced-tests-restarts.md) (`internal/protocol/replica`) |
| [OP203](bugs/OP203-doctor-calls-a-hung-validator-stopped.md) | doctor called a hung validator stopped | fixed | `TestHungValidatorIsNotCalledStopped` (`internal/cli/doctor`) |
| [OP204](bugs/OP204-override-accepts-a-hung-log-write.md) | the override accepted a validator that hung in a write of its log | fixed | [the successor of OverrideIsRefusedWhileAURLHangsInAWriteOfItsLog](replaced-tests-recovery.md) (`internal/node`) |
| [OP230](bugs/OP230-member-returns-during-an-override.md) | a member that returned late in an override's wait halted the chain, or lost its round | fixed. The override is deleted. A restart decides one base, whenever a member returns. | `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`), `TestIntactMembersKeepTheRoundsThatAQuorumOfSnapshotsHasTruncated` (`test`) |
| [OP231](bugs/OP231-declaration-survives-a-copy-onto-a-standby-home.md) | a backup on an older standby home inherited the declaration of a move | fixed | [the successor of CopyOverAnOlderLogInheritsNoDeclaration](replaced-tests-recovery.md) (`internal/store/wal`) |
| [OP232](bugs/OP232-lost-host-leaves-buffered-votes.md) | the buffered votes of a lost host halted the chain after an override | fixed | [the successor of BufferedCertificateOfAnOpenConnectionDoesNotHaltAnOverride](replaced-tests-restarts.md) (`internal/protocol/replica`) |
| [OP233](bugs/OP233-replayed-certificate-of-a-dropped-branch.md) | a replayed certificate of a dropped branch halts the chain | fixed. Every signature binds its incarnation, so a certificate of a dropped branch has no effect. | `TestIntactMembersKeepTheRoundsThatAQuorumOfSnapshotsHasTruncated` (`test`) |
| [OP234](bugs/OP234-key-restored-into-a-legacy-home.md) | a key that was restored into a used home of 4f00945 adopted its log | fixed. A log that names no key is at worst an old one, which is fenced like any other. | `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` (`test`) |
| [OP250](bugs/OP250-override-accepts-a-hung-log-confirmation.md) | the override accepted a validator that hung in the confirmation of its copied log | fixed | [the successor of OverrideIsRefusedWhileAURLHangsInTheConfirmationOfItsLog](replaced-tests-recovery.md) (`internal/node`) |
| [OP251](bugs/OP251-upgrade-with-a-rewritten-key-halts.md) | an upgrade that rewrites `key.json` halts while a member is silent | fixed. The times of `key.json` no longer matter. | `TestAQuorumMovesAfterACrashWhileTheOtherMemberIsDown`, `TestUpgradeWithAQuorumThatNeedsAValidatorFromACheckpoint` (`test/operations`) |
| [OP300](logging.md) | A validator stopped voting, and ignored SIGTERM, when its log could not be written | fixed | `TestValidatorVotesAndExitsWhileItsLogCannotBeWritten` (`test`) |
| [OP302](api-of-format-2.md) | `oracle members` ranks a member without any source as the best | fixed | `TestMemberWithoutSourcesRanksAsAbsent` (`internal/cli`) |
| OP303 | The documented backup omitted a `key.json` that is a symbolic link | fixed | `TestHomeBackupStartsAValidatorWithAPolicySeedsAndALinkedKey` (`test/operations`) |
| [OP420](proposals-through-the-network.md) | Any handover made every other proposal stale | fixed | `TestChangesOfDifferentQuorumsTakeOneHandoverEach` (`internal/proposals`), `TestDelegatedListingFailoverAndKeyRemovalLoseNoRound` (`test/operations`) |
| [OP421](proposals-through-the-network.md) | A removal could not be proposed or approved beside a pending listing | fixed | `TestKnownRemovalBesideAPendingListingTakesAnotherEpoch` (`internal/proposals`), `TestRemovalTakesTheSameHandoverAsEarlierListings` (`internal/proposals`) |
| [OP422](proposals-through-the-network.md) | A pair that nobody could price was listed, with only a late warning | fixed | `TestPairWithoutAPriceIsNotListed` (`test/operations`), `TestOperatorsFollowTheManual` (`test/operations`) |
| [OP440](review-signer-and-proposals.md) | A repeated `signer init` kept an interrupted call's log, and deleted the node's newer one | fixed | `TestRepeatedMoveOfTheKeyTakesTheNewerLog` (`internal/home`) |
| [OP441](review-signer-and-proposals.md) | `signer init` left a linked key on the node's host, and reported it as moved | fixed | `TestLinkedKeyIsNotLeftOnTheHost` (`internal/home`) |
| [OP442](review-signer-and-proposals.md) | A faulty proposer could announce a member's real name and public key with its own BLS key | fixed | `TestAnnouncedBLSKeyNeedsItsMembersRecord` (`internal/proposals`) |
| [OP443](review-signer-and-proposals.md) | The manual's backup held `admin/proposals.json`, so a restore brought back revoked approvals | fixed | `TestHomeBackupStartsAValidatorWithAPolicySeedsAndALinkedKey` (`test/operations`) |
| [OP444](review-signer-and-proposals.md) | The error and the procedure for a compromised node left its damaged decisions and its log at the signer | fixed | `TestStoppedOrRolledBackSignerCostsOnlyTime` (`test/operations`) |
| [OP500](main-job.md) | The lab wrote `storage.round_retention` into homes of release 0.2.2, which refuses that key, so the main job could not start | fixed | `make lab-upgrade` |
| [OP501](bugs/OP501-doctor-fails-a-starting-node.md) | `oracle doctor` could take the port of a node that was starting | fixed | `TestCheckOfAListenAddressFailsNoStartingNode` (`internal/cli/doctor`) |
| [SE1](bugs/SE1-truncated-page.md) | a proxy caches a truncated page as immutable | fixed | `TestBodyWhoseTruncationIsInvisibleIsNotCacheable` (`internal/api`) |
| [SE2](bugs/SE2-lost-checkpoint-marker.md) | the loss of the empty marker file broke verified reads | fixed | [the successor of EachCopyOfTheCheckpointMarkerRestoresTheOther](replaced-tests-store.md) (`internal/store`) |
| [SE3](bugs/SE3-partial-run.md) | a run was not repaired at all if the source lacked its first round | fixed | `TestRoundsAfterOneThatTheUpstreamLacksAreRepaired` (`internal/gateway`), `TestSuffixOfARunIsRepairedWithoutItsParent` (`internal/store`), `TestForgedSuffixStoresNoRoundAndNoCommittee` (`internal/store`) |
| [SE4, OP15](bugs/SE4-checkpoint-gateway-in-halt.md) | a gateway from a fresh checkpoint served no round during a halt | fixed | `TestGatewayServesTheRoundOfItsCheckpointAndAuditsTheNext` (`internal/gateway`) |
| [SE5](bugs/SE5-damaged-range.md) | a range over a damaged round gets no response | fixed | `TestRangeOverADamagedRoundIsRefusedOrEndsBeforeIt` (`internal/api`) |
| [SE6](bugs/SE6-stream-heartbeat.md) | a stream that waits for a later round sends no heartbeat | fixed | `TestStreamThatWaitsForALaterRoundSendsHeartbeats`, `TestStreamStartsAtFromWhateverMinRoundIs` (`internal/api`) |
| [SE7](bugs/SE7-repair-discards-received-rounds.md) | a repair discarded the rounds of an incomplete response | fixed | `TestFetchRoundsReturnsTheCompleteFramesOfATruncatedResponse` (`internal/store/ingest`), `TestRepairKeepsTheRoundsOfAnAbortedResponse` (`internal/gateway`) |
| [SE8](bugs/SE8-long-repair-is-discarded.md) | a validator discarded a long repair when few peers had the rounds | fixed | [the successor of RepairKeepsItsRoundsWhileTheOnlyHolderLimitsItsRate](replaced-tests-history-sync.md) (`internal/node`) |
| [SE9](bugs/SE9-gateway-cycle-hides-lost-quorum.md) | two gateways that follow each other reported a connected quorum during a halt | fixed | `TestRelayedConnectionsKeepTheirAgeAndExpire` (`internal/gateway`) |
| [SE10](bugs/SE10-unreadable-watermark.md) | a read error on the watermark prevented every start | fixed | `TestUnreadableWatermarkLosesTheLogOnlyWhileTheErrorLasts` (`internal/store/wal`) |
| [SE11](bugs/SE11-never-priced-after-checkpoint.md) | a node that started at a checkpoint answers `never_priced` | fixed | `TestNodeFromACheckpointDeniesNothingBeforeIt` (`internal/api`) |
| [SE12](bugs/SE12-event-source-503.md) | at the connection limit an `EventSource` gets 503 | fixed | `TestEventSourceBeyondTheConnectionLimitIsToldToRetry` (`internal/api/httpserver`) |
| [SE13](bugs/SE13-fork-before-checkpoint.md) | a gateway ignored a fork from before its checkpoint | fixed | `TestGatewayTakesOverAForkFromBeforeItsCheckpoint` (`internal/gateway`), `TestTwoRoundsBeforeTheCheckpointProveAForkOnlyWithUnexpiredKeys` (`internal/store`) |
| [SE14](bugs/SE14-damaged-round-blocks-handovers.md) | one damaged old round blocks verified reads after every later handover | fixed | `TestDamagedRoundHidesNoOtherHandover` (`internal/api`) |
| [SE15](bugs/SE15-full-damage-set.md) | one long run of damage hid all later damage | fixed | `TestOldDamageHidesNoNewDamage` (`internal/store`) |
| [SE16](bugs/SE16-slow-upstream-stalls-repair.md) | one slow upstream stalled a repair beside a working one | fixed | `TestSlowUpstreamDoesNotStallARepair` (`internal/gateway`) |
| [SE17](bugs/SE17-backfill-skips-window.md) | a gateway skipped a transcript that its upstream had | fixed | `TestTranscriptsThatExistNowhereHideNoOther` (`internal/gateway`) |
| [SE18](bugs/SE18-syncing-denies-handovers.md) | a node that is catching up says that a retired committee is active | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [SE19](bugs/SE19-read-errors-delete-marker.md) | one start during I/O errors deleted the checkpoint marker | fixed | `TestStartDuringReadErrorsHidesNoRoundAfterwards` (`internal/store`) |
| [SE20](bugs/SE20-hung-upstream-throttles-backfill.md) | one hung upstream limited the backfill to 3 transcripts a second | fixed | `TestHungUpstreamIsNotAskedForEveryBatchOfTranscripts` (`internal/gateway`) |
| [SE21](bugs/SE21-history-delays-latest.md) | readers of past prices delay the latest price on a validator | fixed | `TestDeferrableRequestsDelayNoOtherAtTheRateLimit` (`internal/api/httpserver`) |
| [SE22](bugs/SE22-plain-text-errors.md) | some bad requests get plain text without CORS | fixed | `TestUnparsableRequestGetsAJSONError` (`internal/api`) |
| [SE23](bugs/SE23-read-errors-prune-history.md) | one start during read errors hid the intact history | fixed | `TestStartDuringReadErrorsHidesNoRoundAfterwards` (`internal/store`), `TestCheckpointMarkerHidesNoEarlierRound` (`internal/store`) |
| [SE24](bugs/SE24-read-errors-discard-transcripts.md) | read errors discarded intact transcripts | fixed | `TestUnreadableFilesAreServedAgainOnceTheDiskRecovers` (`internal/store`), `TestIntactTranscriptThatAnEarlierReleaseRenamedIsServed` (`internal/store`) |
| [SE25](bugs/SE25-transient-error-discards-log.md) | one start during read errors discarded an intact log | fixed | `TestUnreadableLogIsReplacedOnlyWhenTheMemberSigns` (`internal/node`) |
| [SE26](bugs/SE26-foreign-rounds-are-served.md) | rounds of another network were served | fixed | `TestRoundOfAnotherNetworkIsDamageAndNoFork` (`internal/store`) |
| [SE27](bugs/SE27-syncing-time-range.md) | a node that is catching up answers a range by time with an unrelated round | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [SE28](bugs/SE28-time-read-in-halt.md) | in a halt, `stale` of a read by time describes the present | fixed | `TestStaleOfAReadByTimeDoesNotChangeDuringAHalt` (`internal/api`) |
| [SE29](bugs/SE29-distant-upstream.md) | a gateway whose upstreams needed over 1 s for a status stayed stale | fixed | `TestGatewayRecoversFromAnUpstreamWithASlowStatus` (`internal/gateway`) |
| [SE30](bugs/SE30-replaced-lock.md) | a replaced `lock` admitted a second process | fixed | `TestDeletedLockFileAdmitsNoSecondStore` (`internal/store`) |
| [SE31](bugs/SE31-lagging-gateway-ignores-fork.md) | a gateway that ended before a fork ignored the alarm | fixed | `TestGatewayTakesOverAForkAfterItsNewestRound` (`internal/gateway`) |
| [SE32](bugs/SE32-last-price-skips-relisting.md) | after a backup was copied back, a relisted pair had an older last price | fixed | `TestLastPriceOfARelistedPairIsNotTakenFromBeforeTheCheckpoint` (`internal/store`) |
| [SE33](bugs/SE33-time-range-in-halt.md) | a node that restarts in a halt refuses stored ranges by time | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [SE34](bugs/SE34-damaged-handover-misdates-listing.md) | a damaged handover misdates a listing | fixed | `TestDamagedHandoverMisdatesNoListing` (`internal/api`) |
| [SE40](bugs/SE40-repair-hides-suffix.md) | the repair of a run's prefix hides its repaired suffix | fixed | `TestRepairOfAPrefixHidesNoRepairedSuffix` (`internal/store`) |
| [SE41](bugs/SE41-checkpoint-file-hides-backup.md) | a checkpoint's round file hides the newer rounds of a backup | fixed | `TestFileOfACheckpointHidesNoLaterRoundOfABackup` (`internal/store`) |
| [SE42](bugs/SE42-selection-unknown-pair.md) | a selection on a node that is catching up calls a listed pair unknown | fixed | `TestSyncingNodeDeniesNothing` (`internal/api`) |
| [SE43](bugs/SE43-doctor-deleted-lock.md) | `doctor` fails a healthy gateway whose lock file was deleted | fixed | `TestGatewayIsNotRunningIfAnotherNodeAnswersOnItsPort` (`internal/cli/doctor`) |
| [SE50](bugs/SE50-checkpoint-file-hides-middle-of-backup.md) | a checkpoint's round file hid rounds in the middle of a backup | fixed | `TestFileOfACheckpointHidesNoRoundBeforeALaterFileOfABackup` (`internal/store`) |
| [SE51](bugs/SE51-removed-backup-leaves-a-gap.md) | the documented removal of a backup left its gap | fixed | [the successor of RemovalOfABackupWithItsMarkerEndsTheGap](replaced-tests-store.md) (`internal/store`) |
| [SE52](bugs/SE52-full-disk-clears-fork-alarm.md) | a restart cleared a node's fork alarm that was raised on a full disk | fixed | `TestForkOnAFullDiskSurvivesARestart` (`internal/store`) |
| [SE60](bugs/SE60-starting-gateway-denies-delivery.md) | a starting gateway said that no upstream had delivered a round | fixed | `TestCaughtUpGatewayNamesTheRoundThatItWaitsFor` (`internal/gateway`) |
| [SE61](bugs/SE61-longer-branch-raises-no-alarm.md) | validators of the longer branch raised no fork alarm | fixed | `TestLongerBranchComparesTheTipOfALaggingMember` (`internal/node`), [the successor of OldDisksOnAQuorumRaiseTheAlarmOnEveryValidator](replaced-tests-recovery.md) (`test`) |
| [SE70](bugs/SE70-small-reads-delay-latest-price.md) | Small reads of history delayed a validator's latest price | fixed | `TestSmallReadsBarelyDelayOtherRequestsAtTheRateLimit`, `TestSaturatedClassLeavesASixteenthToTheLaterOnes` (`internal/api/httpserver`) |
| [SE71](bugs/SE71-displacement-refuses-burst.md) | At the connection limit, a burst from a second address got 503 | fixed | `TestBurstWaitsOnceForDisplacedConnections` (`internal/api/httpserver`) |
| [SE72](bugs/SE72-unreadable-store-reports-success.md) | offline commands report success while round files are unreadable | fixed | [the successor of LatestHeaderIsAnErrorWhileTheNewestRoundsAreUnreadable](replaced-tests-recovery.md), `TestRestoreReadsBackTheRoundsThatItHasFetched`, `TestRestoreFailsIfARepairedRoundCannotBeReadBack` (`internal/home/restore`), `TestLatestHeaderBeforeUnreadableRoundsIsAnError` (`internal/store`) |
| [SE100](bugs/SE100-pruned-rounds-block-transcripts.md) | A gateway did not backfill up to 15 transcripts that its upstream served | fixed | `TestTranscriptsFromTheCheckpointOfAnEndpointFollowPrunedOnes` (`client`) |
| [SO1](bugs/SO1-cached-timestamps.md) | the timestamps of a cache pass as event times | fixed | `TestTimestampsOfACacheDoNotRenewAlternatingReplicas` (`internal/feed`) |
| [SO2](bugs/SO2-outlier-renews-frozen-quote.md) | an outlier renews a frozen quote | fixed | `TestOutliersDoNotRenewAFrozenQuote` (`internal/feed`) |
| [SO3](bugs/SO3-old-polled-update.md) | a polled update that is 45 s old votes | fixed | `TestPolledUpdatesThatAre45SecondsOldSetNoPrice` (`internal/feed`) |
| [SO4](bugs/SO4-unit-prefix-with-market.md) | a unit prefix is ignored if the symbol needs `market` | fixed | `TestUnitPrefixAppliesToTheCurrencyThatFollowsIt`, `TestSymbolWithAnAmbiguousUnitIsRefused` (`internal/feed`) |
| [SO5](bugs/SO5-stream-memory.md) | one stream exhausts a validator's memory | fixed | `TestDeletedLevelsAreNotRetained`, `TestMessageOfEmptyValuesIsRefusedWithoutDecodingThem` (`internal/feed/stream`) |
| [SO6](bugs/SO6-coinbase-unlisted.md) | unlisted products remove all Coinbase quotes | fixed | `TestUnlistedProductsDelayNoListedOne`, `TestAddingUnlistedProductsWithdrawsNoQuote`, `TestConnectionWithoutQuotesReplacesNoWorkingOne` (`internal/feed/stream`) |
| [SO7](bugs/SO7-cancellations-renew-quote.md) | cancellations keep a busy pair priced | fixed | `TestCancellationsDoNotKeepABusyPairPriced` (`internal/feed`) |
| [SO8](bugs/SO8-earlier-jump.md) | an earlier jump disables the jump check | fixed | `TestEarlierJumpDoesNotDisableTheDisputeOfALaterOne` (`internal/feed`) |
| [SO9b](bugs/SO9b-min-interval.md) | `min_interval` extends a quote's life without limit | fixed | `TestMinIntervalExtendsNoAgeLimit` (`internal/feed`) |
| [SO10](bugs/SO10-shared-exclusion.md) | a policy's exclusion is dropped for a pair that `config.toml` maps | fixed | `TestSharedExclusionRemovesALocalMapping` (`internal/feed`) |
| [SO11](bugs/SO11-response-bytes-in-log.md) | a vendor's response bytes reach the log | fixed | `TestBytesAfterAVendorsResponseAreNotLogged` (`cmd/oracle`) |
| [SO12](bugs/SO12-large-error-body.md) | an error body over 4 KiB does not fail the poll | fixed | `TestErrorBodyOfAnySizeFailsThePoll` (`internal/feed`) |
| [SO13](bugs/SO13-source-spread-limit.md) | the spread limit of one source widens all others | fixed | `TestMaxSpreadOfASourceAppliesOnlyToItsBooks` (`internal/feed`) |
| [SO14](bugs/SO14-crossed-polled-book.md) | a crossed polled book votes | fixed | `TestCrossedPolledBookIsDropped` (`internal/feed`) |
| [SO15](bugs/SO15-slow-parse.md) | a malformed response delays rounds | fixed | `TestSlowParsingIsNoPauseOfTheProcess`, `TestMembersBeyondTheEntryLimitAreNotParsed` (`internal/feed`) |
| [SO16b](bugs/SO16b-kraken-size-changes.md) | A cancellation at Kraken repeats the last timestamp, and unpriced a thin pair | fixed | `TestCancellationWithTheLastTimestampShowsNoDelay` (`internal/feed`) |
| [SO17](bugs/SO17-renewal-goes-back.md) | a renewed connection replaces the current one although it is behind | fixed | `TestNewConnectionDeliversNoOlderUpdate` (`internal/feed/stream`) |
| [SO18](bugs/SO18-reload-erases-history.md) | excluding a pair and including it again erases its history | fixed | `TestJumpIsRememberedWhileItsPairIsNotPlanned` (`internal/feed`) |
| [SO19](bugs/SO19-unit-prefix-on-quote.md) | a unit prefix on the quote currency is applied in the wrong direction | fixed | `TestUnitPrefixAppliesToTheCurrencyThatFollowsIt` (`internal/feed`) |
| [SO20](bugs/SO20-stuck-replica.md) | a stuck replica counts as live | fixed | `TestStuckReplicasSetNoPrice` (`internal/feed`) |
| [SO21](bugs/SO21-wide-book-retracts-move.md) | a wide book restores superseded quotes | fixed | `TestWideningDoesNotRetractAMove` (`internal/feed`) |
| [SO22](bugs/SO22-older-kraken-update.md) | Kraken and Coinbase accept older updates | fixed | `TestUpdateWithAnEarlierTimestampReplacesNoQuote` (`internal/feed/stream`) |
| [SO23](bugs/SO23-halt-ignored-by-poll.md) | a halted market votes through a second source | fixed | `TestHaltAppliesToEverySourceOfItsVendor` (`internal/feed`) |
| [SO24](bugs/SO24-symbol-of-two-markets.md) | two pairs read one symbol | fixed | `TestSymbolThatSpellsTwoMarketsPricesOnlyAStatedOne` (`internal/feed`) |
| [SO25](bugs/SO25-error-code-is-a-quote.md) | an error body passes as a successful poll | fixed | `TestErrorCodeIsNoQuote` (`internal/feed`) |
| [SO26](bugs/SO26-vendor-domain.md) | a vendor that is named by its domain gets a second vote | fixed | `TestVendorThatIsNamedByItsDomainHasOneVote` (`internal/feed`) |
| [SO27](bugs/SO27-quiet-quote-of-late-source.md) | a quiet quote of a late source is live | fixed | `TestQuietQuoteOfALateStreamSetsNoPrice` (`internal/feed`) |
| [SO28](bugs/SO28-outliers-count-as-crash.md) | past outliers let wide books set a price | fixed | `TestPastOutliersLetNoWideBooksSetAPrice` (`internal/feed`) |
| [SO40](bugs/SO40-erratic-vendor.md) | one vendor with varying errors unprices busy books | fixed | `TestVendorWithVaryingErrorsUnpricesNoBusyPair`, `TestPolledVendorWithVaryingErrorsUnpricesNoBusyPair` (`internal/feed`) |
| [SO41](bugs/SO41-wide-book-unprices.md) | a wide book with a flickering ask unprices busy books | fixed | `TestWideBookWithAFlickeringAskUnpricesNoBusyPair` (`internal/feed`) |
| [SO42](bugs/SO42-one-rate-vendor.md) | converted pairs lose their price while a rate has one vendor | fixed | `TestDirectQuoteOfAnotherPairConfirmsARate` (`internal/feed`) |
| [SO43](bugs/SO43-failed-wide-book.md) | a wide book that fails restores frozen books | fixed | `TestWideBookThatFailsAfterManyMovesRestoresNoFrozenBooks`, `TestWideBookThatFailsAfterAGapRestoresNoFrozenBooks` (`internal/feed`) |
| [SO44](bugs/SO44-restart-unprices-quiet-pairs.md) | a clean restart unprices quiet pairs while a source is down | fixed | `TestOnlyACrashMakesQuietBooksAwaitAnOrder`, `TestQuietPairsStayPricedAcrossACleanRestart` (`internal/feed`) |
| [SO45](bugs/SO45-constant-price-expires.md) | a constant price that is not near 1 expires after 10 minutes | fixed, as far as KE5 allows. Such a pair needs an entry in `pegged_pairs` | `TestConstantPriceOfAPeggedPairDoesNotExpire`, `TestConstantPriceWithGrowingSizesExpires` (`internal/feed`) |
| [SO46](bugs/SO46-plain-fall-unprices-converted.md) | a plain fall unprices converted pairs until their rate has an order | fixed | `TestDirectQuoteOfAnotherPairConfirmsARate` (`internal/feed`) |
| [SO47](bugs/SO47-unit-after-underscore.md) | an underscore hides an ambiguous unit | fixed | `TestSymbolWithAnAmbiguousUnitIsRefused` (`internal/feed`) |
| [SO48](bugs/SO48-explicit-vendors-merged.md) | two explicit vendors share a vote | fixed | `TestDistinctExplicitVendorsHaveOneVoteEach` (`internal/feed`) |
| [SO49](bugs/SO49-outlier-ends-in-two-steps.md) | an outlier that ends in two steps revives frozen books | fixed | `TestErrorsThatEndNearAFrozenBookDoNotRenewIt` (`internal/feed`) |
| [SO50](bugs/SO50-new-url-erases-history.md) | a new URL or API key erases the move that a failed source has shown | fixed | `TestMoveOfAFailedSourceOutlivesAChangeOfItsSettings`, `TestDisputedJumpOutlivesANewURLOrValidatorKey` (`internal/feed`) |
| [SO51](bugs/SO51-standby-polls-discarded.md) | a move that only a standby poll saw is forgotten | fixed | `TestMoveThatOnlyAStandbyPollSawSupersedesFrozenBooks` (`internal/feed`) |
| [SO52](bugs/SO52-renewal-reaches-lagging-server.md) | a renewal that reaches a lagging server replaces the current connection | fixed | `TestRenewalThatReachesALaggingServerKeepsTheCurrentConnection`, `TestLaggingServerDeliversNoOlderUpdateAfterTheCurrentOneCloses` (`internal/feed/stream`) |
| [SO53](bugs/SO53-mapped-symbol-prices-second-pair.md) | a mapped symbol also prices a second pair | fixed | `TestMappedSymbolPricesNoOtherMarketByDefault` (`internal/feed`) |
| [SO54](bugs/SO54-pairs-does-not-restrict-symbols.md) | `pairs` does not restrict `symbols`, and an empty one selects every pair | fixed | `TestPairsRestrictsSymbols`, `TestEmptyPairsSelectsNoPair` (`internal/feed`) |
| [SO55](bugs/SO55-restart-forgets-halt.md) | a restart forgets that a market is halted | fixed | `TestMarketIsNotQuotedBeforeItsStatusIsKnown` (`internal/feed/stream`) |
| [SO56](bugs/SO56-vendor-spellings.md) | `binance` and `binance.com` have two votes | fixed | `TestSpellingsOfOneVendorShareAVote` (`internal/feed`) |
| [SO57](bugs/SO57-more-unit-prefixes.md) | the unit prefixes 10K, 10M, 1B and M are read as one unit | fixed | `TestSymbolWithAnAmbiguousUnitIsRefused` (`internal/feed`) |
| [SO58](bugs/SO58-coinbase-renewal-withdraws-quotes.md) | a Coinbase renewal withdraws quotes | fixed | `TestCoinbaseSnapshotThatPrecedesTheLastBatchWithdrawsNoQuote`, and the tests of SO52 (`internal/feed/stream`) |
| [SO59](bugs/SO59-exclusion-misses-vendor-spelling.md) | a shared exclusion misses a vendor that is named by its domain | fixed | `TestSharedExclusionAppliesToEverySpellingOfItsVendor` (`internal/feed`) |
| [SO60](bugs/SO60-retry-after-with-status-200.md) | `Retry-After` is ignored on an error with status 200 | fixed | `TestRetryAfterIsHonored` (`internal/feed`) |
| [SO62](bugs/SO62-wide-book-moves.md) | stopped books set the price while the only right book still overlaps them | fixed. Every move of a wide book widens the stopped ones. | `TestFaultsThatResembleAHealthyMarketSetNoWrongPrice` (`internal/feed`) |
| [SO63](bugs/SO63-quiet-book-disputes-no-unit.md) | a change of unit at two vendors wins against a quiet third | fixed | `TestQuietBookDisputesAChangeOfUnit` (`internal/feed`) |
| [SO70](bugs/SO70-unpriced-rate-hides-depeg.md) | the move of a rate without a price is invisible | fixed | `TestMoveOfARateWithoutAPriceSupersedesFrozenBooks` (`internal/feed`) |
| [SO71](bugs/SO71-past-outlier-disputes.md) | a past outlier of a healthy vendor unprices its pair for good | fixed | `TestPastOutlierDisputesNoHealthyVendor` (`internal/feed`) |
| [SO72](bugs/SO72-flickering-bid.md) | a wide book with a flickering bid unprices narrow ones | fixed | `TestFlickeringWideBookLeavesAPairPriced` (`internal/feed`) |
| [SO74](bugs/SO74-rate-and-books-add-errors.md) | the errors of a frozen rate and of frozen books add up | fixed | `TestErrorsOfAFrozenRateAndFrozenBooksDoNotAddUp` (`internal/feed`) |
| [SO76](bugs/SO76-stalled-entry.md) | one stalled entry makes the timestamps of a cache event times for good | fixed | `TestTimestampsOfACacheDoNotRenewAlternatingReplicas` (`internal/feed`) |
| [SO78](bugs/SO78-frozen-book-after-outlier.md) | a frozen book that is first polled after an outlier outvotes a fall | fixed | `TestFrozenBookThatFollowsAnOutlierOutvotesNoFall` (`internal/feed`) |
| [SO79](bugs/SO79-earlier-outlier-excuses-fall.md) | one earlier outlier of the right vendor lets halted books win | fixed | `TestEarlierOutlierOfTheRightVendorLetsNoHaltedBooksWin` (`internal/feed`) |
| [SO80](bugs/SO80-small-errors-silence-a-vendor.md) | two small outliers silence the only live vendor | fixed | `TestSmallEarlierErrorsExemptNoLargeMove` (`internal/feed`) |
| [SO81](bugs/SO81-halted-rate-hides-depeg.md) | a halted book of a rate without a price hides a depeg | fixed | `TestHaltedBookOfARateHidesNoDepeg` (`internal/feed`) |
| [SO84](bugs/SO84-new-url-revives-replicas.md) | a new URL lets frozen replicas win | fixed | `TestNewURLRevivesNoFrozenReplicas` (`internal/feed`) |
| [SO85](bugs/SO85-flicker-in-a-drift.md) | a flickering wide book unprices narrow ones in a drifting market | fixed. A flicker of one side is no move. | `TestFlickeringWideBookLeavesAPairInATrendPriced` (`internal/feed`) |
| [SO86](bugs/SO86-source-entry-drops-exclusion.md) | a policy entry for a source drops its vendor's exclusions | fixed | `TestSharedExclusionAppliesToEverySpellingOfItsVendor` (`internal/feed`) |
| [SO90](bugs/SO90-unequal-outliers.md) | outliers of unequal size silence the only live vendor | fixed | `TestUnequalOutliersExemptNoFall` (`internal/feed`) |
| [SO91](bugs/SO91-volatile-rate-looks-noisy.md) | a volatile rate makes a healthy converted quote noisy | fixed | `TestVolatileRateMakesNoHealthyQuoteNoisy` (`internal/feed`) |
| [SO93](bugs/SO93-wrong-rate-hides-move.md) | a wrong vendor of a rate hides the move of a converted quote | fixed | `TestWrongVendorOfARateHidesNoMoveOfAConvertedQuote` (`internal/feed`) |
| [SO100](bugs/SO100-dips-between-polls.md) | real dips between two polls make a healthy stream noisy | fixed | `TestDipsBetweenPollsMakeNoStreamNoisy` (`internal/feed`) |
| [SO101](bugs/SO101-wrong-rate-causes-dispersion.md) | one wrong vendor of a rate disables the bound of 50 bps | fixed | `TestWrongVendorOfARateCausesNoDispersion` (`internal/feed`) |
| [SO102](bugs/SO102-continued-rate-ignores-wide-books.md) | the last vendor of a rate continues it against wide books | fixed | `TestWideBookOfARateEndsItsContinuation` (`internal/feed`) |
| [SO103](bugs/SO103-outlier-of-a-frozen-rate.md) | an outlier of a frozen rate hides a depeg | fixed | `TestOutlierOfAFrozenRateHidesNoDepeg` (`internal/feed`) |
| [SO104](bugs/SO104-crash-restores-frozen-rate.md) | after a crash, frozen vendors continue a rate | fixed | `TestCrashRestoresNoFrozenRate` (`internal/feed`) |
| [SO105](bugs/SO105-spread-of-a-rate-hides-a-fall.md) | the spread of a rate without a price hides the fall of a converted quote | fixed | `TestSpreadOfARateHidesNoFallOfAConvertedQuote` (`internal/feed`) |
| [SO106](bugs/SO106-long-fall-without-a-rate.md) | a long fall of a quote without a rate is ignored | fixed | `TestLongFallOfAQuoteWithoutARateSupersedesFrozenBooks` (`internal/feed`) |
| [SO107](bugs/SO107-continued-rate-has-no-bounds.md) | the errors of a continued rate and of its vendor add up | fixed | `TestErrorsOfAContinuedRateAndItsVendorDoNotAddUp` (`internal/feed`) |
| [SO108](bugs/SO108-wide-book-and-change-of-unit.md) | an active book that is too wide to vote disputes no change of unit | fixed | `TestWideBookDisputesAChangeOfUnit` (`internal/feed`) |
| [SO109](bugs/SO109-last-trade-renews-book.md) | a fallback to the last trade renews a frozen book | fixed | `TestLastTradeRenewsNoFrozenBook` (`internal/feed`) |
| [SO110](bugs/SO110-replicas-at-a-first-start.md) | frozen replicas look live after a start without history | fixed | `TestFrozenReplicasSetNoPriceAfterAStartWithoutHistory` (`internal/feed`) |
| [SO111](bugs/SO111-timestamps-ahead-hide-a-move.md) | timestamps that were briefly ahead hide a polled move | fixed | `TestTimestampsThatWereAheadHideNoFall` (`internal/feed`) |
| [SO112](bugs/SO112-flicker-evicts-a-move.md) | the flicker of a wide book evicts its move | fixed | `TestFlickerHidesNoMoveOfAWideBook` (`internal/feed`) |
| [SO113](bugs/SO113-rate-never-observed.md) | a converted quote shows no move while its rate has never been observed | fixed | `TestMissingRateHidesNoFallOfAConvertedQuote` (`internal/feed`) |
| [SO120](bugs/SO120-stopped-book-confirms-outlier.md) | a stopped book confirms a small outlier against a later order | fixed | `TestStoppedBookConfirmsNoPriceThatALaterOrderRejects` (`internal/feed`) |
| [SO121](bugs/SO121-replica-between-outliers.md) | an old replica between outliers counts as a new order | fixed | `TestReplicaBetweenOutliersIsNoNewOrder` (`internal/feed`) |
| [SO122](bugs/SO122-common-step-hides-move.md) | a step of the whole market hides a later move of the only right book | fixed | `TestCommonStepHidesNoLaterMoveOfTheRightBook` (`internal/feed`) |
| [SO123](bugs/SO123-return-to-an-old-book.md) | a small move back to an old book counts as current | fixed | `TestReturnToAnOldBookIsNotCurrent` (`internal/feed`) |
| [SO124](bugs/SO124-move-between-polls-is-dispersion.md) | a move between the polls of several vendors disables the bound | fixed | `TestMoveBetweenThePollsOfSeveralVendorsIsNoDispersion` (`internal/feed`) |
| [SO125](bugs/SO125-failure-ends-a-halt.md) | the failure of a stream ends its halt for the vendor's other sources | fixed | `TestHaltOutlastsTheFailureOfItsSource` (`internal/feed`) |
| [SO130](bugs/SO130-lagging-replica-erases-a-fall.md) | a lagging replica erases a fall | fixed | `TestLaggingReplicaErasesNoFall` (`internal/feed`) |
| [SO131](bugs/SO131-lagging-replica-unprices.md) | a lagging replica unprices quiet books | fixed | `TestLaggingReplicaLeavesQuietBooksPriced` (`internal/feed`) |
| [SO132](bugs/SO132-near-outlier-of-a-frozen-rate.md) | an outlier within the spread of a frozen rate hides a depeg | fixed | `TestOutlierOfAFrozenRateHidesNoDepeg` (`internal/feed`) |
| [SO133](bugs/SO133-stub-book-disputes-a-crash.md) | a very wide book disputes a crash that it contains | fixed | `TestBookThatContainsACrashDoesNotDisputeIt` (`internal/feed`) |
| [SO135](bugs/SO135-flicker-of-one-side.md) | the flicker of one side counts as a move | fixed | `TestFlickerOfOneSideIsNoMove` (`internal/feed`) |
| [SO136](bugs/SO136-wide-rate-hides-outvoted-vendor.md) | a wide rate hides that a converted vendor is outvoted | fixed | [the successor of WideRateHidesNoOutvotedVendor](replaced-tests-sources.md) (`internal/feed`) |
| [SO138](bugs/SO138-dips-between-slow-polls.md) | real dips between slow polls make a healthy polled vendor noisy | fixed | `TestDipsBetweenSlowPollsMakeNoVendorNoisy` (`internal/feed`) |
| [SO139](bugs/SO139-wide-book-ends-continuation.md) | a rate ends with the failure of its wide book | fixed | `TestRateContinuesAfterTheFailureOfItsWideBook` (`internal/feed`) |
| [SO140](bugs/SO140-small-skipped-move.md) | a skipped move of under 50 bps adds to an earlier distance | fixed | `TestTimestampsThatWereAheadHideNoFall` (`internal/feed`) |
| [SO141](bugs/SO141-slower-side-hides-a-move.md) | the slower side of a wide book hides its move | fixed | `TestSlowerAskHidesNoFallOfAWideBook` (`internal/feed`) |
| [SO144](bugs/SO144-widening-rate-cancels-a-fall.md) | the widening of a rate cancels a real fall | fixed | `TestWideningOfARateCancelsNoFall` (`internal/feed`) |
| [SO145](bugs/SO145-noise-in-other-pairs.md) | noise in other pairs explains real dips that no poll observed | fixed | `TestNoiseInOtherPairsExplainsNoUnobservedDip` (`internal/feed`) |
| [SO146](bugs/SO146-halt-of-a-dead-stream.md) | the halt of a dead stream blocks its vendor's other sources | fixed | `TestHaltOutlastsTheFailureOfItsSource`, `TestHaltLastsWithoutEvidenceOfItsEnd` (`internal/feed`) |
| [SO200](bugs/SO200-one-vendor-causes-dispersion.md) | one wrong vendor inside wide books disables the bound | fixed | `TestOneWrongVendorInWideBooksCausesNoDispersion` (`internal/feed`) |
| [SO201](bugs/SO201-stale-spread-hides-a-move.md) | an earlier change of spread hides a move | fixed | `TestChangeOfSpreadHidesNoLaterMove`, `TestEarlierSpreadOfARateCancelsNoFall` (`internal/feed`) |
| [SO202](bugs/SO202-null-size-is-an-order.md) | a null size counts as a new order | fixed | `TestPlaceholderIsNoSize` (`internal/feed`) |
| [SO203](bugs/SO203-lead-refutes-a-move.md) | a delay in a common move excuses a later fall | fixed | `TestDelayInACommonMoveRefutesNoLaterFall` (`internal/feed`) |
| [SO204](bugs/SO204-missed-dips-make-a-vendor-noisy.md) | dips that others miss in a freeze or a cache make the right vendor noisy | fixed | `TestDipsThatOthersMissMakeNoVendorNoisy` (`internal/feed`) |
| [SO205](bugs/SO205-last-trade-renews-a-locked-book.md) | a fallback to the last trade renews a locked book | fixed | `TestLastTradeRenewsNoLockedBook` (`internal/feed`) |
| [SO206](bugs/SO206-past-move-of-one-side.md) | a past move of one side of a wide book unprices a pair for good | fixed | `TestPastMoveOfOneSideLeavesQuietBooksPriced` (`internal/feed`) |
| [SO207](bugs/SO207-restart-forgets-a-skipped-move.md) | a restart forgets a move in backdated entries | fixed | `TestBackdatedFallOutlivesARestart`, `TestStateOfVersion2IsMigrated` (`internal/feed`) |
| [SO208](bugs/SO208-gap-of-a-wide-book.md) | a gap of a wide book unprices quiet books | fixed | `TestGapOfABookThatStaysWideLeavesQuietBooksPriced` (`internal/feed`) |
| [SO209](bugs/SO209-overdue-book-unprices-busy-books.md) | one overdue book unprices busy books that overlap it | fixed | `TestOverdueBookLeavesBusyBooksPriced` (`internal/feed`) |
| [SO210](bugs/SO210-move-between-polls-beside-a-wrong-vendor.md) | a move between polls beside one wrong vendor disables the bound | fixed | `TestMoveBetweenPollsBesideAWrongVendorIsNoDispersion` (`internal/feed`) |
| [SO212](bugs/SO212-wrong-rate-restores-dispersion.md) | a wrong vendor of a rate makes right quotes count as dispersed | fixed | `TestQuotesWithoutARateCauseNoDispersion` (`internal/feed`) |
| [SO230](bugs/SO230-narrow-wrong-rate-causes-dispersion.md) | a narrow wrong book of a rate disables the bound | fixed | `TestNarrowWrongRateCausesNoDispersion` (`internal/feed`) |
| [SO231](bugs/SO231-cancellation-renews-a-locked-book.md) | a canceled bid renews a locked book | fixed | `TestCancellationRenewsNoLockedBook` (`internal/feed`) |
| [SO232](bugs/SO232-widening-before-a-step.md) | a widening just before a step hides a later move | fixed | `TestWideningBeforeAStepHidesNoLaterMove` (`internal/feed`) |
| [SO233](bugs/SO233-upgrade-renews-frozen-replicas.md) | an upgrade renews frozen replicas | fixed | `TestEntriesMatchTheFingerprintsOfEarlierVersions` (`internal/feed`) |
| [SO234](bugs/SO234-size-returns-from-null.md) | a size that returns from null counts as a new order | fixed | `TestReturnOfAMissingSizeIsNoOrder` (`internal/feed`) |
| [SO235](bugs/SO235-upgrade-hides-a-move-of-a-wide-book.md) | an upgrade hides the next move of a wide book | fixed | `TestPathOfVersion1HidesNoMoveOfAWideBook` (`internal/feed/liveness`) |
| [SO236](bugs/SO236-error-with-the-same-sizes.md) | an error with the same sizes outvotes a wide book, or renews a book without an order | fixed | `TestErrorWithTheSameSizesHidesNoEarlierMove` (`internal/feed`) |
| [SO237](bugs/SO237-flickering-spread-unprices.md) | one flickering spread unprices a pair | fixed | `TestFlickeringSpreadLeavesQuietBooksPriced`, `TestFlickeringSpreadHidesNoFall` (`internal/feed`) |
| [SO238](bugs/SO238-handshake-confirms-a-halt.md) | each handshake of a dead stream confirms its halt | fixed | `TestHandshakeConfirmsNoHalt` (`internal/feed`) |
| [SO239](bugs/SO239-outlier-refutes-a-backdated-fall.md) | an outlier and its end refute a backdated fall | fixed | `TestReturnToAStoppedBookRefutesNoBackdatedFall` (`internal/feed`) |
| [SO240](bugs/SO240-two-halted-vendors-resume.md) | two halted vendors with dead streams confirm each other | fixed | `TestTwoHaltedVendorsResumeOnlyBesideAThird` (`internal/feed`) |
| [SO250](bugs/SO250-earlier-wide-book-hides-a-fall.md) | an earlier wide book hid a later fall | fixed. The side history keeps every extreme. | `TestFlickerAfterAFallDoesNotHideIt` (`internal/feed`) |
| [SO251](bugs/SO251-flicker-evicts-a-narrow-dissent.md) | a flicker evicted a narrow dissent | fixed | `TestFlickeringSpreadEvictsNoNarrowDissent` (`internal/feed`) |
| [SO260](bugs/SO260-same-sizes-error-hides-indirect-moves.md) | an error with the same sizes still hid three kinds of move | fixed | `TestErrorWithTheSameSizesHidesNoIndirectMove` (`internal/feed`) |
| [SO261](bugs/SO261-cancellation-refutes-a-backdated-fall.md) | a cancellation revived a discarded order | fixed | `TestCancellationInAStoppedBookRefutesNoBackdatedFall` (`internal/feed`) |
| [SO262](bugs/SO262-vendor-without-a-vote-ends-halts.md) | a frozen or wide third vendor ended two halts | fixed | `TestThirdVendorWithoutAVoteEndsNoHalts` (`internal/feed`) |
| [SO263](bugs/SO263-frozen-vendor-causes-dispersion.md) | a vendor that is frozen in other pairs disabled the bound | fixed | `TestFrozenVendorOfOtherPairsCausesNoDispersion` (`internal/feed`) |
| [SO264](bugs/SO264-negative-size-is-a-size.md) | the size after a negative one was a new order | fixed | `TestNegativeSizeIsUnknown` (`internal/feed`) |
| [SO265](bugs/SO265-widening-after-a-locked-book.md) | a book that widens after a last trade or a lock unprices quiet books | fixed. A book that only widens has not moved. | `TestWideningOfALockedBookLeavesQuietBooksPriced` (`internal/feed`) |
| [SO266](bugs/SO266-late-step-hides-a-fall.md) | a step that a wide book showed late hid its later fall | fixed | `TestLateStepOfAWideBookHidesNoLaterFall` (`internal/feed`) |
| [SO270](bugs/SO270-outdated-spread-supersedes-healthy-books.md) | an outdated spread supersedes healthy books | fixed | `TestOutdatedSpreadSupersedesNoHealthyBooks` (`internal/feed`) |
| [SO271](bugs/SO271-overlapping-wide-book-hides-a-fall.md) | an earlier wide book still hides a fall | fixed. A fall of the ask widens the frozen books. | `TestOverlappingWideBookHidesNoFall` (`internal/feed`) |
| [SO273](bugs/SO273-negative-sizes-prove-an-error.md) | negative sizes make an error a proven order | fixed | `TestNegativeSizesProveNoOrder` (`internal/feed`) |
| [SO300](cached-polls-and-slow-saves.md) | Polls ignored the `Age` header, and a certified price was 462 bps off | fixed | `TestCachedResponsesSetNoLatePrice` (`internal/feed`) |
| [SO301](cached-polls-and-slow-saves.md) | `quotes.bin` was never saved while rounds took over 3/4 of the period | fixed | `TestHistoryIsSavedWhileRoundsLeaveNoPause` (`internal/feed`) |
| [SO302](interval-fusion.md) | A crash with wide spreads has no price | fixed. Every round has bounds. | `TestCrashWithWideSpreadsHasBoundsInEveryRound` (`internal/feed`) |
| [SO400](vendors.md) | Streams and polls retried during a vendor's ban | fixed | `TestNoShardDialsDuringABan` (`internal/feed/stream`), `TestBannedPollerWaitsForTheEndOfTheBan` (`internal/feed`) |
| [SO401](vendors.md) | A refused region had no warning, and its error named no cause | fixed | `TestDiscoveryNamesEachFailedSource` (`internal/feed`) |
| [SO402](vendors.md) | Bybit's timestamps as strings were malformed, and an OKX error lost listed symbols | fixed | `TestBybitTimestampsMayBeStrings` (`internal/feed/stream`), `TestRefusalThatNamesNoSymbolDelaysTheOthersOfItsRequestOnce` (`internal/feed/stream`) |
| [SO403](vendors.md) | With 16,000 mappings, a change of pairs blocked sampling for 200 ms | fixed | `BenchmarkPlanWithDiscoveredSymbols` (`internal/feed`) |
| [SO420](review-vendors-and-codings.md) | After one of its two vendors froze, a rate's age restarted, and a hidden depeg stayed a firm price 11% off | fixed | `TestContinuedRateIsAsOldAsItsSecondVendor` (`internal/feed`), `TestContinuedRateCoversADepegSinceItsSecondVendorFroze` (`internal/feed`) |
| [SO421](review-vendors-and-codings.md) | Discovery could map another asset, even against the operator's entry | fixed | `TestDiscoveryMapsNoTwoVendorsAgainstAThird` (`internal/feed`), `TestGroupsOfDiscovery` (`internal/feed`), `TestMissingQuoteDoesNotDecideBetweenTwoAssets` (`internal/feed`), `TestClosedSourceLeavesItsPairsUnconfirmed` (`internal/feed`) |
| [SO422](review-vendors-and-codings.md) | Gate's cached bulk ticker counted as current | fixed | `TestCachedTickerOfGateOutvotesNoFall` (`internal/feed`) |
| [SO423](review-vendors-and-codings.md) | Empty WebSocket fragments counted toward no limit | fixed | `TestEmptyFragmentsCountTowardTheMessageRate` (`internal/feed/stream`) |
| [SO424](review-vendors-and-codings.md) | Abstaining in the moves that a member would miss doubled its reward | fixed | `TestHidingAMissedMoveEarnsNothing` (`internal/rewards`) |
| [SO425](review-vendors-and-codings.md) | Rewards depended on whether a gateway had the certificate of a restart's base | fixed | `TestRewardsDoNotDependOnTheCertificateOfABase` (`internal/cli`) |
| [SO426](review-vendors-and-codings.md) | A probe that timed out showed healthy stream quotes as failed | fixed | `TestProbeShowsItsStreamsBeforeItClosesThem` (`internal/feed`) |
| [SO540](source-limits.md#review-of-so420-to-so426) | One missing quote let discovery map another asset, even against the operator's entry | fixed | `TestMissingQuoteOfTheOnlyRightVendorMapsNoOtherAsset` (`internal/feed`) |
| [SO590](review-source-limits.md#the-rule-for-a-fast-clock) | With a fast clock, converted books refuted a fall although their rate had frozen before it | fixed. No release had it | `TestFastClockLetsNoConvertedBookRefuteAMoveSinceTheLastOrderOfItsRate` (`internal/feed`) |
| [SO541](source-limits.md#wide-books-on-one-side-of-a-dispersed-market) | Wide books that overlapped on one side of a dispersed market gave narrow bounds, which missed it by 51 bps | fixed | `TestWideBooksThatOverlapOnOneSideOfADispersedMarketGiveWideBounds` (`internal/feed`) |
| [T1](bugs/T1-rehearsal-resume-millisecond.md) | the rehearsal counted a read after the resumption as one during the pause | fixed | `TestRehearsalOnADevnet` (`check/cmd/oracle-check`) |
| [OP700](bugs/OP700-release-changed-without-a-version.md) | Rounds of 0.3.0 failed their audit, and its peers were not refused (OP700 to OP704) | fixed | `TestGenesisSchedule` (`chain`), `make upgrade-from-b6434fc0` |
| [RV2](bugs/RV2-request-outlives-its-connection.md) | A history request outlived its connection, and a late response answered the next one (RV8) | fixed | `TestRequestsEndWithTheirConnection`, `TestLateResponseDoesNotAnswerTheNextRequest` (`internal/historysync`) |
| [RV9](bugs/RV9-reveal-lost-at-a-reconnection.md) | A reveal that a closed connection lost was not sent again (KN30) | fixed | `TestEntryIsSentAgainOnEachNewConnection` (`internal/protocol/replica`) |
| [RV14](bugs/RV14-checks-that-could-not-fail.md) | Checks that could not fail (RV14 to RV16, SC5), and a timed check beside other tests (RV7) | fixed | See its file |
| [SO601, CL601, US600](bugs/SO601-restarted-engine-loses-last-bound.md) | After its own restart, the documented engine liquidated a healthy account | fixed | `TestEverySnippetOfTheManualRuns` (`examples`), `sdk/typescript/test/live/readme-engine.test.ts` |
| [KN12](bugs/KN12-margin-of-format-1.md) | The liquidation rule's margin for format 1 was below a measured error | fixed. An asset that doubles without bounds remains the rule's assumption | `TestNewQuoteConvertsBothFormats` (`examples/liquidator/engine`) |
| [SO600](bugs/SO600-inverted-wide-book.md) | The interval of an inverted wide book excluded its own bid | fixed | `TestBoundsOfInvertedWideBooksContainTheMarket` (`internal/feed`) |
| [SO602](bugs/SO602-earlier-outliers-hide-a-crash.md) | Outliers of two sizes made every later move of their vendor count as noise | fixed | `TestEarlierOutliersHideNoFall` (`internal/feed`) |
| [SO603](bugs/SO603-stopped-vendor-holds-the-bounds.md) | After a gap, one cancel-only vendor held the upper bound at the old price | fixed | `TestStoppedVendorDisputesNoGapForOverAMinute` (`internal/feed`) |
| [SO604](bugs/SO604-one-rate-vendor-hides-a-depeg.md) | One wrong vendor of a rate hid a depeg from frozen direct books | fixed | `TestOneWrongVendorOfARateHidesNoDepeg` (`internal/feed`) |
| [SO606](bugs/SO606-orders-in-closed-hours.md) | Quotes from outside a source's schedule became evidence at the opening | fixed | `TestClosedMarketHasNoPriceAndIsNoFault` (`internal/feed`) |
| [SO608](bugs/SO608-simultaneous-outliers.md) | Independent outliers coincided during an outage, and set a firm price | fixed | `TestSimultaneousOutliersSetNoFirmPrice` (`internal/feed`) |
| [SO609](bugs/SO609-shared-freeze-at-a-long-period.md) | A shared freeze left the old price firm for a round at a period of 30 s | fixed | `TestStreamsShowASharedFreezeWithinSecondsAtALongPeriod` (`internal/feed`) |
| [SO610](bugs/SO610-estimate-stays-at-the-frozen-price.md) | Members that had seen a crash still estimated the frozen price | fixed | `TestEstimateFollowsAMoveThatNoLaterOrderRefutes` (`internal/feed`) |
| [SO750](bugs/SO750-short-stall-unprices-quiet-pairs.md) | A lull of 5 s between two samples removed the estimate of every quiet pair | fixed | `TestLullOfBusyPairsLeavesAQuietPairPriced` (`internal/feed`) |
| [SO605](bugs/SO605-restart-forgets-the-right-vendor.md) | After a graceful restart, frozen vendors set a firm price until the right vendor's first message | fixed | `TestFrozenBooksSetNoPriceAfterAGapInTheRightStream`, `TestBulkTickerDecidesWhetherAShortGapHidesAMove` (`internal/feed`) |
| [SO751](bugs/SO751-reconnection-unprices-quiet-pairs.md) | Each reconnection without snapshots removed the estimate of quiet pairs | fixed | `TestImmediateReconnectionLeavesAQuietPairPriced` (`internal/feed`) |
| [SO754](bugs/SO754-one-slow-vendor-gets-no-drift.md) | Beside frozen vendors, the slow polls of the right one got no drift | fixed | `TestBoundsContinueTheFallOfTheOnlyVendorThatIsNotFrozen` (`internal/feed`) |
| [SO755](bugs/SO755-dip-delays-a-gap.md) | A real dip in one pair delayed the price of every other pair after a gap | fixed | `TestSmallDipDelaysNoPriceAfterALargeGap` (`internal/feed`) |
| [SO757](bugs/SO757-one-outlier-sets-the-estimate.md) | One vendor's outlier became the estimate of a quiet pair | fixed | `TestOneOutlierBarelyMovesTheEstimateOfAQuietPair` (`internal/feed`) |
| [KE9](bugs/KE9-outvoted-vendor-ignored.md) | a vendor that is wrong on many pairs cannot show a real move | fixed. A quote covers a contradicting book that has stepped since its date. | `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`) |
| [SO73](bugs/SO73-small-outlier.md) | an outlier of under 50 bps revives frozen books | fixed. A quiet book needs two orders against a dissent. | `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`) |
| [SO700](bugs/SO700-missing-quote-excludes-right-vendor.md) | A missing quote during discovery gave another asset a firm price | fixed | `TestGroupsOfDiscovery` (`internal/feed`) |
| [SO701](bugs/SO701-discovery-ignores-a-mapped-symbol.md) | Discovery mapped a pair to a symbol that the operator had declared to be another asset | fixed | `TestSymbolThatTheOperatorMapsToAnotherAssetIsNotDiscovered` (`internal/feed`) |
| [SO702](bugs/SO702-closed-source-without-pairs.md) | A closed source without `pairs` let a token take a currency pair | fixed | `TestClosedSourceWithoutPairsLeavesEveryPairUnconfirmed` (`internal/feed`) |
| [SO703](bugs/SO703-unlisted-symbol-stays-in-requests.md) | Discovery left an unlisted symbol in OANDA's requests | fixed | `TestDiscoveryReadsTheListingOfEveryAPI` (`internal/feed`) |
| [SO704](bugs/SO704-exclusion-misses-former-vendor-names.md) | A policy's `[sources.gate]` did not apply to Gate's other sources | fixed | `TestSharedExclusionAppliesToEverySpellingOfItsVendor` (`internal/feed`) |
| [SO705](bugs/SO705-renamed-source-loses-exclusions.md) | A renamed source lost its discovered exclusions | fixed | `TestExclusionsOutlastAChangeOfTheSources` (`internal/feed`) |
| [SO706](bugs/SO706-empty-book-keeps-exclusions.md) | A vendor with an empty book kept the exclusions of a crash | fixed | `TestSourceThatTookNoSideKeepsNoExclusion` (`internal/feed`) |
| [CL700](bugs/CL700-rewards-depend-on-a-successor.md) | The same range gave different rewards on two honest gateways | fixed | `TestRewardsRefuseIncompleteData` (`internal/cli`) |
| [OP707](bugs/OP707-revoked-approval-returns.md) | After the loss of a signer's data, a revoked approval returned at a later failover | fixed | `TestFirstSessionOfAnEmptySignerDecidesTheApprovals` (`internal/node`) |
| [CL612](bugs/CL612-subscription-omits-rounds-between-truncations.md) | A Go subscription omitted certified rounds after two truncations | fixed | `TestSubscriptionDeliversTheRoundsBetweenTwoTruncations` (`client`) |
| [CL611, KN14](bugs/CL611-crash-hides-truncation.md) | A crash of a Go client hid a truncation | fixed | `TestRandomCrashesAndTruncationsHideNoDroppedRound` (`client`) |
| [CL608, CL603](bugs/CL608-shared-file-loses-dropped-rounds.md) | A shared checkpoint file shrank a truncation, or reverted its acknowledgement | fixed | `TestRandomCrashesAndTruncationsHideNoDroppedRound`, `TestAcknowledgementOfAnotherProcessResumesARunningClient` (`client`) |
| [CL600, CL606, PU10, US608, US609](bugs/CL600-range-ends-silently.md) | A range ended early without an error | fixed | `client/range_end_test.go`, `sdk/typescript/test/series.test.ts` |
| [HI603](bugs/HI603-average-changes-after-crash.md) | An average and a complete candle changed when a base's certificate arrived | fixed only in that the answers which can change now say that they are provisional: the average has `provisional`, and the candle is not `complete`. They still change | `TestRoundsThatARestartMayHaveDroppedAreUnknown` (`internal/api`) |
| [CL604, CL607](bugs/CL604-audit-accepts-dropped-round.md) | An audit accepted a dropped round, and refused an orphan after a handover | fixed | `TestAuditRefusesADroppedRoundAndAcceptsAnOrphanAfterAHandover` (`client`) |
| [CL605, HI602b, CL609, US603, CL610, CL614, CL615, CL616, HI608](bugs/CL605-interfaces-disagree-around-a-restart.md) | The interfaces disagreed, or failed without need (also DA601) | fixed | `TestSDKsAgreeWithTheAPIOnRandomQuestions` (`client`), and those in its file |
| [US602, US601](bugs/US602-upgrade-breaks-consumers.md) | The upgrade from 0.2.2 blocked a resumed subscription, and broke the old program's checkpoint | fixed | `client/format1_test.go`, `sdk/typescript/test/upgrade.test.ts` |
| [CL613](bugs/CL613-sdks-judge-forks-differently.md) | The two SDKs judged forks by separate code | fixed | `TestSDKsAgreeOnEveryRelationOfTwoChains` (`client`) |
| [KN9](bugs/KN9-unproven-checkpoint-is-discarded.md) | A write discarded another process's checkpoint of the other branch | fixed | `TestSaveKeepsTheUnprovenCheckpointOfAnotherProcess` (`client`) |
| [CL701](bugs/CL701-certificate-refusal-blocks-latest-price.md) | A refused request for late votes blocked TypeScript's latest price | fixed. No release had it | `sdk/typescript/test/transport.test.ts` |
| [RV10, RV11](bugs/RV10-intermittent-typescript-tests.md) | Three TypeScript tests failed on a loaded machine | fixed | `client.test.ts`, `isolation.test.ts` (`sdk/typescript/test`) |
| [KN4](bugs/KN4-backup-during-compaction.md) | A backup during compaction lacked rounds | fixed | `TestCompactionChangesNoFileWhileABackupHoldsItsLock` (`internal/store`) |
| [OP605](bugs/OP605-restore-cannot-cross-a-gap.md) | `oracle restore` stored no round after a gap of the gateway | fixed | `TestRestoreStoresTheRoundsAfterAGapOfItsSource` (`internal/home/restore`) |
| [OP610](bugs/OP610-lost-manifest-denies-last-price.md) | `never_priced` after damage to both manifest copies | fixed | `TestLastPriceBeforeAFormerCheckpointOutlastsDamageToBothManifests` (`internal/store`) |
| [OP604](bugs/OP604-upgrade-check-reads-one-round.md) | The switch to format 2 halted after a passed check, or waited for a backfill (also OP606) | fixed | `TestRestoreChecksWhatTheSwitchToFormat2Needs` (`internal/home/restore`) |
| [OP705](bugs/OP705-joint-failover-halts.md) | A joint failover to standbys halted the network | fixed | `TestStandbysThatTakeOverTogetherFindEachOther` (`internal/p2p`) |
| [RV3](bugs/RV3-forward-step-restores-the-fence.md) | A forward step of the clock could restore an old fence | fixed | `TestForwardStepAfterAnOldBackwardStepCallsNoRoundSkipped` (`internal/protocol/scenarios/recovery`) |
| [CO604](bugs/CO604-ended-loss-returns.md) | A plain restart revived a loss of the log that had ended, and the quorum halted | fixed | `TestRestartAfterAnEndedLossOfTheLogKeepsTheQuorum` (`internal/protocol/scenarios/recovery`), `TestLossThatAnswersHaveEndedDoesNotReturnWithTheNextStart` (`internal/protocol/signing`) |
| [CO700](bugs/CO700-late-vote-reads-delay-rounds.md) | Reads of late votes delayed prices | fixed | `TestReadsOfManyRoundsCauseFewRequests` (`internal/latevotes/exchange`) |
| [EV600](bugs/EV600-handover-round-never-stored.md) | The price of a handover round never reached the chain | fixed | `TestLastRoundOfATermIsStoredAfterItsHandover` (`relay/internal/contract`), `TestPriceOfAHandoverRoundIsRelayed` (`relay/internal/relayer`) |
| [EV601](bugs/EV601-relayer-acknowledges-truncation.md) | The relayer acknowledged a truncation for every reader of the same user | fixed | `TestTruncationStopsOnlyAVerifierOfVersion1ThatHasAcceptedALostRound` (`relay/internal/relayer`) |
| [EV602](bugs/EV602-update-exceeds-gas-cap.md) | A relayer with 2,600 pairs stored no price | fixed | `TestManyPairsAreSplitIntoSeveralUpdates` (`relay/internal/relayer`), `TestGasMarginStaysWithinTheCap` (`relay/internal/ethnode`) |
| [EV603](bugs/EV603-rounds-after-restart-refused.md) | `provePriceAfter` refused the 15 s after a restart | fixed | `TestProvePriceAfterRefusesTimesThatARestartMayHaveDropped` (`relay/internal/contract`) |
| [EV604](bugs/EV604-round-before-deployment.md) | A verifier returned prices from before its deployment | fixed | `TestRoundsBeforeTheCheckpointAreRefused` (`relay/internal/contract`) |
| [EV605](bugs/EV605-round-of-same-second-ignored.md) | A newer round of the same second was ignored | fixed | `TestNewerRoundOfTheSameSecondIsStored` (`relay/internal/contract`) |
| [EV606](bugs/EV606-standby-sends-beside-primary.md) | A standby paid for updates beside a healthy primary | fixed | `TestStandbySendsNothingWhileThePrimaryFollowsAMovingMarket` (`relay/internal/relayer`) |
| [EV607](bugs/EV607-waiting-update-in-a-halt.md) | A waiting update was not replaced while the EVM chain made no block | fixed | `TestWaitingUpdateOfAnOutdatedPriceIsReplaced` (`relay/internal/relayer`) |
| [EV608](bugs/EV608-rollback-across-handover.md) | After a rollback across a handover, the verifier served the dropped branch | fixed | `TestRollbackAcrossAHandoverStopsTheVerifier` (`relay/internal/relayer`) |
| [EV609](bugs/EV609-fork-before-restart.md) | A fork was not proven once the other branch had restarted | fixed | `TestForkIsProvenAfterTheOtherBranchHasChanged` (`relay/internal/relayer`) |
| [EV610](bugs/EV610-fork-before-handover.md) | A fork was not proven once the other branch had a new committee | fixed | `TestForkIsProvenAfterTheOtherBranchHasChanged` (`relay/internal/relayer`) |
| [EV611](bugs/EV611-forged-handover-stays-ahead.md) | A forged handover was not challenged while the forger stayed ahead | fixed | `TestForgedHandoverThatStaysAheadIsChallenged` (`relay/internal/relayer`) |
| [EV612](bugs/EV612-waiting-spike-is-stored.md) | A waiting update stored a spike that had ended | fixed | `TestWaitingUpdateOfAnOutdatedPriceIsReplaced` (`relay/internal/relayer`) |
| [EV613](bugs/EV613-after-ms-needs-parent-certificate.md) | `after_ms` refused a round that `provePriceAfter` accepts | fixed | `TestCalldataAfterATimeNeedsNoCertificateOfTheParent` (`internal/api`) |
| [EV614](bugs/EV614-hung-endpoint-disables-audit.md) | A hung first `--url` disabled the comparison of the verifier's round | fixed | `TestHungEndpointDoesNotPreventAComparison` (`relay/internal/relayer`), `TestHeaderThatCannotBeComparedIsReported` (`relay/internal/relayer`) |
| [EV615](bugs/EV615-last-round-before-halt.md) | The last round before a halt was not relayed | fixed | `TestLastRoundBeforeAHaltIsRelayedWhileTheVerifierAcceptsIt` (`relay/internal/relayer`) |
| [KN8](bugs/KN8-forged-round-behind-real-one.md) | A forged round went unnoticed once a real one had followed it | fixed | `TestForgedRoundIsProvenAfterARealOneHasReplacedTheTip` (`relay/internal/relayer`) |
| [KN16](bugs/KN16-truncation-stops-verifier.md) | After a truncation, anybody could stop a verifier for good | fixed | `TestTruncationVoidsTheStoredResultsAndTheVerifierContinues` (`relay/internal/contract`), `TestOrphansOfAHandoverBaseStopTheVerifierInNoOrder` (`relay/internal/contract`) |
| [KN17](bugs/KN17-default-tolerance-blocks-liquidations.md) | An adapter with the default tolerance reverted throughout a crash | fixed | `TestMistakesGetAnErrorThatNamesTheCause` (`relay/internal/cli`) |
| [PU1](bugs/PU1-refused-keys-stop-prices.md) | A refused `storeKeys` stopped all updates | fixed | `TestRefusedTransactionBlocksNoSmallerUpdate` (`relay/internal/relayer`) |
| [PU2](bugs/PU2-fee-cap-at-limit.md) | From half the fee limit on, a transaction could not be replaced | fixed | `TestFeesAtHalfTheLimitLeaveRoomForAReplacement` (`relay/internal/relayer`), `TestPricesSurviveRandomFaultsOfThePool` (`relay/internal/relayer`) |
| [PU3](bugs/PU3-lagging-backend.md) | One lagging backend of a load balancer stopped the relayer | fixed | `TestLowFeeIsRaisedForEveryClient` (`relay/internal/relayer`), `TestPricesSurviveRandomFaultsOfThePool` (`relay/internal/relayer`) |
| [PU4](bugs/PU4-refusing-node-inflates-fee.md) | One refusing node raised the tip 800-fold | fixed | `TestRefusingNodeRaisesNoFeeAtAnother` (`relay/internal/relayer`) |
| [PU5](bugs/PU5-fees-outgrow-balance.md) | Fees that had outgrown the balance never came down | fixed | `TestFeesThatOutgrowTheBalanceReturnToTheMarkets` (`relay/internal/relayer`) |
| [PU6](bugs/PU6-relayer-needs-pruned-round.md) | A restart or a renewal needed a round that the oracle's nodes had removed | fixed | `TestPrunedTipBlocksNeitherARenewalNorARestart` (`relay/internal/relayer`), `TestRestartWithoutTheAncestorVoidsTheResultsAfterItsTransaction` (`relay/internal/contract`) |
| [PU7](bugs/PU7-fee-refusal-texts.md) | Current texts for a low fee were not recognized | fixed | `TestLowFeeIsRaisedForEveryClient` (`relay/internal/relayer`) |
| [PU8](bugs/PU8-revert-codes.md) | Only reverts with the code 3 were decoded | fixed | `TestRevertIsDecodedWithAnyCode` (`relay/internal/ethnode`) |
| [PU9](bugs/PU9-rpc-key-in-log.md) | The key in an RPC URL reached the log | fixed | `TestNoErrorRepeatsASecretOfTheURL` (`relay/internal/ethnode`), `TestMistakesGetAnErrorThatNamesTheCause` (`relay/internal/cli`) |
| [PU11](bugs/PU11-deployment-reported-as-failed.md) | A successful deployment was reported as failed | fixed | `TestTransactionThatTheNodeAlreadyKnowsSucceeds` (`relay/internal/ethnode`) |
| [PU12](bugs/PU12-unreadable-adapter.md) | `deploy-adapter` deployed an adapter that could not be read | fixed | `TestMistakesGetAnErrorThatNamesTheCause` (`relay/internal/cli`) |
| [PU13](bugs/PU13-lagging-head.md) | A lagging head was reported as a second process with the key | fixed | `TestLowerHeadOfALoadBalancerIsNoForeignTransaction` (`relay/internal/relayer`) |
| [PU14](bugs/PU14-rpc-retry-after.md) | `Retry-After` of an EVM node was ignored | fixed | `TestRetryAfterSilencesANode` (`relay/internal/ethnode`) |
| [RV13](bugs/RV13-intermittent-contract-tests.md) | Two tests of the contracts could fail by chance | fixed | `TestManualAndALiquidationInAaveAcrossAHandover` (`relay/test`), `TestRandomlyAlteredArgumentsAreRefused` (`relay/internal/contract`) |
| [OP608](bugs/OP608-damaged-orphan-hides-all.md) | One damaged orphan file hid the others | fixed | `TestDamagedOrphanHidesNoOther` (`internal/store`) |
| [OP613](bugs/OP613-unreadable-directory-prevents-a-start.md) | An unreadable directory or address file prevented a start | fixed | `TestUnreadableDirectoriesPreventNoStart` (`internal/store`), `TestUnreadableAddressFileIsKeptUntilItCanBeMerged` (`internal/p2p`) |
| [KN5](bugs/KN5-validator-loses-evidence-and-transcripts.md) | A validator lost evidence in a crash, and never replaced a damaged transcript | fixed | `TestValidConflictsAreStoredWithoutARound` (`internal/node`), `TestValidatorFetchesADamagedTranscriptAgain` (`internal/historysync`) |
| [US604](bugs/US604-unpriced-alert-is-always-active.md) | A critical alert was always active on a healthy network, without a `pair` label | fixed | `deploy/alerts_test.yml`, `TestGatewayExportsUnpricedPairs` (`internal/gateway`) |
| [US605](bugs/US605-members-omits-uncertain-pairs.md) | `oracle members` did not show the pairs that are `too_uncertain` | fixed | `TestPairWhoseReportsDisagreeIsUncertain` (`internal/cli/risk`) |
| [US606](bugs/US606-quorum-alert-names-nobody.md) | After lost logs, `OracleQuorumLost` named no member | fixed | `TestStatusAndMetricsShowTheFenceAndALostLog` (`internal/node`) |
| [US607](bugs/US607-pause-as-clock-offset.md) | A pause was reported as a wrong clock | fixed | `TestPauseIsNoClockOffset` (`internal/protocol/replica`) |
| [PU15](bugs/PU15-weekly-candles-start-on-thursday.md) | Weekly candles started on Thursday | fixed | `TestWeeklyCandlesStartOnMonday` (`internal/cli`) |
| [KN23](ci-order.md) | The documented main job failed at its start, because the lab wrote a key that the old release refuses | fixed | `make upgrade-from-9cdf2d5 lab-upgrade` |
| [US610](../CHANGELOG.md) | The changelog omitted the changed signatures of package `chain` | fixed | None: it is text |
| [OP602](bugs/OP602-orphan-parent-not-found.md) | An orphan after a long outage or an uncertified base could not be exported (also HI605) | fixed | `TestOrphanWhoseParentIsNotListedBesideItIsExported` (`client`) |
| [OP708](bugs/OP708-waiting-join-splits-handover.md) | While a join waited for its nodes, every other change took its own epoch | fixed | `TestJoinWhoseNodesAreAbsentStaysOutOfTheCombination` (`internal/proposals`) |
| [KN19](bugs/KN19-doctor-before-the-switch.md) | The new `doctor` said that a validator of an old release had no prices | fixed | `TestPricesOfAValidatorWithoutEstimatesCount` (`internal/cli/doctor`) |
| [SO756](bugs/SO756-slow-history-shields-accounts.md) | Slow history kept the example engine from ever learning a last bound | fixed. No release had it | `TestLastUpperBoundIncludesSkippedRounds` (`examples/liquidator/engine`) |
| [SO752](bugs/SO752-closed-source-cancels-exclusions.md) | Beside a closed source, discovery excluded nothing in a conflict | fixed | `TestClosedSourceWithoutPairsLeavesEveryPairUnconfirmed`, `TestGroupsOfDiscovery` (`internal/feed`) |
| [CL750, CL752](bugs/CL750-incomplete-page-hides-later-candles.md) | An incomplete page hid later candles, and `GetTruncation` missed a shared acknowledgement | fixed. No release had the code | `TestCandlesThatNoEndpointHasHideNoLaterOnes`, `TestAcknowledgementOfAnotherProcessResumesARunningClient` (`client`) |
| [EV750](bugs/EV750-proven-round-survives-truncation.md) | A proven round stayed provable after a truncation | fixed | `TestStaleRestartVoidsTheResultsAndTheProofsOfDroppedRounds` (`relay/internal/contract`) |
| [EV751](bugs/EV751-stale-restart-keeps-dropped-price.md) | A stale restart could not void a dropped price | fixed | `TestStaleRestartVoidsTheResultsAndTheProofsOfDroppedRounds` (`relay/internal/contract`) |
| [EV752](bugs/EV752-one-refused-read-voids-prices.md) | One refused read made the relayer void all stored results | fixed | `TestBriefFailureOfHistoryVoidsNoResult` (`relay/internal/relayer`) |
| [EV753](bugs/EV753-refused-log-query-stops-prices.md) | A `Retry-After` for `eth_getLogs` stopped all updates | fixed | `TestLimitsOfEventQueriesStopNeitherPricesNorTheSearch` (`relay/internal/relayer`) |
| [EV754](bugs/EV754-log-search-never-reaches-head.md) | The search for events fell behind at 10 blocks per query | fixed | `TestLimitsOfEventQueriesStopNeitherPricesNorTheSearch` (`relay/internal/relayer`) |
| [KE20](bugs/KE20-resource-exhaustion-and-hidden-rounds.md) | One address could take all API connections or subscribers, and one endpoint could hide new rounds | fixed. The remainders are KE20b and KN22 | `TestOneAddressCannotTakeAllConnectionsOrSubscribers` (`internal/api`), `TestLatestReadAsksOtherEndpointsForAnOverdueRound` (`client`) |
| [OP601](bugs/OP601-restored-validator-does-not-vote.md) | A restored validator whose checkpoint was an orphan did not vote | fixed | `TestNeededValidatorVotesBelowItsDroppedCheckpoint`, `TestRestoreFollowsARestartThatHasDroppedTheCheckpoint` (`internal/node`) |
| [SC3](bugs/SC3-catch-up-delays-everyone.md) | A catch-up of a fifth of the members at 4,000 pairs delayed every round | fixed | `TestMembersThatMissedLargeRoundsCountAgainBeforeFetchingThem` (`internal/protocol/scenarios/sync`) |
| [OP400](bugs/SC3-catch-up-delays-everyone.md) | A standby fetched each round's uncoded reveals, up to 16 Mbit/s at a period of 1 s | fixed | `TestNewestTranscriptIsOmittedIfItExceedsItsShareOfThePeriod` (`internal/protocol/blocksync`) |
| [CO830](bugs/CO830-state-answers-repeat-reveals.md) | Answers to state requests repeated all open reveals, which collapsed a network of 16,384 pairs | fixed | `TestStateRequestsRepeatNoRevealOfALaterRound` (`internal/protocol/scenarios/load`) |
| [CO831](bugs/CO830-state-answers-repeat-reveals.md) | A restarted member got each open reveal up to three times | fixed | `TestLargeRevealsAreRepeatedOnceAndOnlyToAVotingMember` (`internal/protocol/scenarios/load`) |
| [CO841](bugs/CO841-healthy-heights-took-the-slow-path.md) | Healthy heights took the slow path at periods below 440 ms | fixed | `TestHealthyRoundsOf250MsStayOnTheFastPath` (`internal/protocol/scenarios/load`) |
| [CO800](bugs/CO800-reply-on-a-replacing-connection.md) | A reply to a request of a replaced connection closed the new one | fixed | `TestReplacingConnectionCarriesNoReplyToAnEarlierRequest` (`internal/protocol/peers`) |
| [SC2](bugs/SC2-backlog-under-attack.md) | A Byzantine third caused a backlog at 1 s | fixed | `TestSilentLeadersAtEveryPriceHeightCauseNoBacklog` (`internal/protocol/scenarios/pacing`) |
| [CO485](bugs/CO485-early-nullify-votes-fail-a-view.md) | Nullify votes sent in advance failed an honest leader's view | fixed | `TestEarlyNullifyVotesCannotFailAnHonestLeader` (`internal/protocol/scenarios/voting`) |
| [CO810](bugs/CO810-early-member-fails-a-view.md) | A member that left the fast path early failed an honest leader's view | fixed | `TestMemberThatPrecedesTheLeaderAwaitsItsProposal` (`internal/protocol/scenarios/voting`) |
| [RV802](bugs/RV802-queue-as-clock-offset.md) | The lab took an overloaded host's input queue for a clock offset | fixed | `TestInputQueueOfAnOverloadedHostIsNoClockOffset` (`internal/faulttest/lab/report`) |
| [CO900](bugs/CO900-queued-reveals-miss-the-freeze.md) | Reveals that queued behind those of earlier rounds missed the freeze | fixed | `TestRevealsThatQueueBehindEarlierRoundsAreCounted` (`internal/protocol/scenarios/pacing`) |
| [CO901](bugs/CO901-log-replayed-without-the-parent.md) | The log of a price height was replayed without its parent | fixed | `TestVotesOnAParentThatWasNotStoredKeepTheirBallot` (`internal/protocol/signing`) |
| [CO902](bugs/CO902-own-announcement-was-backdated.md) | A member backdated its own announcement | fixed | `TestOwnAnnouncementHasNoDelay` (`internal/protocol/broadcast`) |
