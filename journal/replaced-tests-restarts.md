# Tests replaced with the recovery handshake

Tests are in `internal/faulttest/sim`, unless a package is named. `TestFixedSeeds` also draws lost logs, wiped disks and rollbacks on any share of the weight, beside pauses, partitions and handovers.

## Deleted with their mechanism

| Deleted | Its fault is now in |
|---|---|
| `replica/override_test.go`, `override_return_test.go` and `confirmation*_test.go`: a paused or partitioned member returns around an accepted loss | `TestMemberThatReturnsAroundAnAcceptedLossNeitherForksNorHalts`, `TestLostLogsOfAThirdHaltTheChainUntilOperatorsAccept` |
| The old logs and host moves of those files | `TestSnapshotsOfAnyShareGiveOneValuePerRound`, `TestHolderOfDroppedRoundsTruncatesAndRejoins`, `TestPowerLossResumesWithTheFirstDueRound` |
| `replica/override_handover_test.go` | `TestLossAroundAHandoverEndsWithTheNewCommittee`, `TestRollbackAcrossAHandoverKeepsItIfOneHolderIsReachable` |
| Package `recovery`, `signing/answers_test.go`, `consensus/lostvotes_test.go`, and the tests of answers, adoption and proven losses in `replica` | `fence_test.go` in `restart` and `signing`; `TestMemberWithARolledBackDiskAdoptsItsOwnVotes` (`replica`) |
| `TestRepeatedConflictDoesNotExcludeAPardonedMemberAgain` | `TestRepeatedConflictIsReportedOnce` (`consensus`) |
| `TestKnownCopyOfAPartitionedMemberSignsAConflictingCommit` | `TestCopyOfAPartitionedMemberSignsNoConflictingCommit` (`replica`) |
| `TestKnownHandoverToAStoppedQuorumHalts` | `TestChangeToAStoppedQuorumIsDropped` |
| `TestRecoveryResponsesCauseFewPairings`, `TestRecoveryRequestIsRepeatedWhileHeightsAdvance` | `TestForgedRestartsCauseFewPairings`, `TestFenceRequestIsRepeatedWhileHeightsAdvance` (`replica`) |
| `TestKnownUpgradeWithRewrittenKeyFilesHaltsBesideASilentMember`, `TestLogsOfTheReleasedVersionReplayInMidRound`, `TestCommitForARoundThatTheTipHasReachedIsDropped` | `TestUpgradeAfterEachWriteKeepsEveryCertifiableRound` (`replica`), on the logs of two releases |

## Changed by the fence

A new process signs nothing in a round that was ticked before it was answered. These tests required such a signature, so their limits for a crash are weaker. [restarts.md](restarts.md) has the decision.

| Test | Required | Requires |
|---|---|---|
| `TestReturningMemberJoinsTheCommitsOfAStalledRound`, `TestTickQuorumAfterTheOwnCommitDoesNotStopTheTicks` | The stalled round within 5 s of a start | That after a pause. After a start, the next due round on time (`TestRestartedMemberEndsAStallWithTheNextDueRound`) |
| `TestFaultyMembersCannotKeepARestartedMemberPassive`, now `...AReturningMemberPassive` | Round 5 within 7 s | That after a partition or an early start, and otherwise round 6 |
| `TestRestartWithAFastClockSkipsNoRound` | No lost round | None skipped. None unknown if the start is answered before the tick and the others are older than a horizon; otherwise 1, or up to 6 in the first 30 s |
| `TestNeededMemberCatchesUp600RoundsWithinAPeriod`, `TestFaultyMembersCannotStarveTheCatchUpOfANeededMember` | The round of the start within a period | The catch-up within a period, and the next round on time |
| `TestPowerLossOfEveryNodeAtEachStep`, `...OfAHandover` (`replica`) | The interrupted round | That if the logs can certify it, and the next round on time |
| `TestRestartDuringAWithheldCertificateLosesNoRound`, now `...LosesOnlyThatRound`; `TestPowerLossAtEachVoteOfASlowHandover` | The interrupted round, and so the handover in it | The next round on time, and the handover one round later |
| `TestPacedRequestsCannotStarveARestart` | A start 2 s into a round | The same limit for a start 2 s before it |
| `TestRestartKeepsTheFrozenSet`, now `TestRestartedMemberVotesForNoSmallerSet` (`replica`) | The same announcement | No other vote |
| `TestRestartedMemberRevealsTheReportThatItCommittedTo` (`replica`) | The reveal and the votes of a needed member | The reveal, which the price needs |
| `TestMemberThatLostItsLogDoesNotVoteAtExactlyTwoHeights`, now `...MissesOnlyARoundThatIsTicked` (`replica`) | One round without a vote | That only if the round is ticked |

Two handover tests of `replica` now stop the new members after the second approval, because an earlier stop drops the change.
`TestKnownSlowEntriesFailAnHonestLeader` (`cmd/oracle-sim`) needed a rare draw, and is now `TestSlowEntriesAndPacketLossMissNoDeadline`; [KP21](bugs/KP21-minor-protocol-limits.md) stays open.

## Further tests of fixed bugs

| Deleted tests | Now covered by |
|---|---|
| `TestLogOfAnotherKeyIsLost` | `TestLostLogLastsUntilTheChainHasPassedTheTickedRounds` (`signing`), with a foreign log |
| `TestOwnCommitThatTheLogLacksProvesALossAtThePriceHeight`, `TestOnlyAnUnloggedVoteWithTheOwnSignatureProvesALoss` | `TestCommitIsUnknownUntilTheRoundOfALostOrCopiedLogIsPublished`, `TestMemberWithARolledBackDiskAdoptsItsOwnVotes` (`replica`) |
| `TestNodeIsRecoveredOnlyPastTheRoundsThatItMayHaveServed` | `TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt`, `TestNodeThatLostAServedRoundIsNotRecoveredByItsUncertifiedBase` (`replica`) |
| `TestMemberVotesOnlyAboveItsCheckpoint` | `TestOldLogsDoNotVoteBelowTheCheckpoint` (`replica`), `TestNothingIsSignedBelowTheCheckpointOrWithoutHistory` (`signing`) |
| `TestOneCopiedLogDoesNotDelayABareQuorum`, `TestHostMoveDoesNotWaitForTheMembersOfAPastPendingChange` | `TestAQuorumMovesAfterACrashWhileTheOtherMemberIsDown` (`test/operations`), `TestPowerLossResumesWithABareQuorum` (`test`) |
| `TestOverrideOfALostRoundDropsTheLogOfItsBranch`, `TestRecordsOfAnotherBranchAreDropped` | `TestLogOfAnotherBranchIsNotReplayed` (`signing`), `TestHolderOfDroppedRoundsTruncatesAndRejoins` |
| `TestOverrideEndsWithItsStart`, `TestRestartAfterTheOverriddenRoundNeedsNoOverride` | `TestMemberWithALostLogEntersOnlyRestartsOfTheAcceptedCommittee`, `TestLossThatAVoteHasEndedDoesNotReturnWithTheNextStart` (`signing`) |
| `TestPausedMemberNeitherForksNorHaltsAnOverride`, `TestOverdueRoundIsConfirmedByABareQuorum`, `TestConfirmationsExpireDuringAPause`, `TestBufferedMessagesOfADroppedBranchDoNotHaltAnOverride`, `TestBufferedCertificateOfAnOpenConnectionDoesNotHaltAnOverride` | `TestMemberThatReturnsAroundAnAcceptedLossNeitherForksNorHalts` |
| `TestOldLogsOnAQuorumDoNotCountTheAnswerOfAMemberWithoutItsDisk`, `TestPossibleBackupWaitsForAPendingMemberWithLostVotes` | `TestSnapshotsOfAnyShareGiveOneValuePerRound`, `TestFixedSeeds` |

## Review

An independent model-made [review](review-bounds-and-restarts.md) has checked this file against the changed assertions and the simulator's checker.

- `TestWaitReasonNamesTheRoundsThatALaggingMemberLacks` (OP61) had no successor, and is restored in `replica`.
- The weaker limits above follow from the fence. Each needs a quorum that depends on a restarting member, so none can be restored without voting while fenced.
- These changes were not listed. Reveals are larger in format 2, so two tests of `broadcast` and one of `replica/limits_test.go` have other sizes and times, in proportion.
  The test of a faulty leader in `adversary` searches up to 30 seeds for one. KP21 is open without a reproduction.
