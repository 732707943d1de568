# Tests replaced with the file forensics and the override

The faults stay. Their expected result changed from "the log is recognized" or "the chain forks" to "no answer is contradicted".

| Deleted tests | Fault | Now covered by |
|---|---|---|
| `internal/store/wal`: `TestCopiedLogKeepsItsRecordsAndIsReportedUntilConfirmed`, `TestCopyOfAnOpenLogIsLost`, `TestOldCopyThatIsRestoredOverTheLogIsLost`, `TestMoveOverAnEarlierCopyKeepsTheLog`, `TestStartAndStopLetACrashedLogWithAnotherModeMove`, `TestLogIsOpenAgainAfterItsCopyIsConfirmed`, `TestKnownCopyOfAnOpenLogOfAnEarlierReleaseIsNotLost`; `internal/store/disk/birth_test.go` | A copied or old log | `TestCopyOpensWithTheRecordsThatItHolds`, `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` |
| `TestOnlyALaterClosedLogCanBeCopiedOverAnotherLog`, `TestKnownMoveOverALogThatWasOpenedLaterLosesTheLog` | A copy over another log | `TestCopyOverAnotherLogIsIntactOnlyIfItIsComplete` |
| `internal/store/wal/copies_test.go`; `internal/node`: `TestCopiedLogIsReportedUntilTheReplicaHasRecovered`, `TestCopiedLogIsAPossibleBackupUntilTheMoveIsDeclared` | A move, or a backup that passes for one | `TestAQuorumMovesAfterACrashWhileTheOtherMemberIsDown`, `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` |
| `TestOpenLogWithADamagedIdentityKeepsItsRecordsAndIsReportedUntilConfirmed`, `TestLogOfAReleaseWithoutTheIdentityFileIsIntactAndUnconfirmedIfUsed`, `TestLegacyLogWithoutAStoredRoundIsNoPossibleBackup`; `internal/home/restoredkey_test.go` | The log of an earlier release | `TestFurtherFilesOfAnEarlierReleaseAreIgnored`, `TestNeverOpenedLogOfTheFirstReleasesIsIntact`, `make upgrade` |
| `internal/home/oldlog_test.go`, `oldlog_linux_test.go`, `TestInitialLogThatReappearsAfterTheFirstStartIsLost`; `TestStartWithoutTheDataVolumeOutdatesItsLogOnlyBySigning` | A rolled-back or missing volume; a late first start | `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer`, `TestInitialLogOfTheFirstReleasesIsIntactAfterTheLaunchTime` |
| `TestInitialLogThatIsCopiedAfterTheLaunchIsLost`, `TestKnownHomeThatIsFirstCopiedAfterTheLaunchTimeLosesItsLog` | A copy of an unused home | `TestHomeThatIsFirstCopiedAfterTheLaunchTimeKeepsItsLog` |
| `TestBackupOfAnOverrideIsRefused`, `TestOverrideOfAnotherRoundIsRefused`, `TestOverrideOfLostVotesAppliesToOneStart` | An operator's decision outlives its loss | `TestAcceptanceReachesOnlyAWaitingReplicaOfTheNamedCommittee`, `TestAllDisksLost` |
| `TestOverrideBeforeTheCheckpointIsRefused` | A checkpoint proves a later round | `TestReplicaLearnsTheHeightOfALaterCheckpoint` |
| The five tests `TestOverrideIsRefused...`; `internal/home/restore/override_test.go`, `TestLatestHeaderIsAnErrorWhileTheNewestRoundsAreUnreadable`; `TestOverrideReplacesALostNewestRound` | A node holds a round that the operators overlook | `TestAcceptedLossOfTheNewestRoundMakesItAnOrphan`, `TestStatusReportsARoundThatIsBeingWritten`, `TestStatusReportsUnreadableNewestRounds`, `TestStatusReportsAStalledWriteOfTheLog` |
| `TestOldLogsOnEveryValidatorDoNotVote` | Every home is put back | `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` |
| `TestOldDisksOnAQuorumRaiseTheAlarmOnEveryValidator` | A quorum of homes is put back | `TestIntactMembersKeepTheRoundsThatAQuorumOfSnapshotsHasTruncated`; across a handover, `TestForkRaisesTheAlarmAndIsResolved` |
| `TestRollingUpgrade`, `TestUpgradeFromProtocol1` | An upgrade during a round | `TestUpgradeDuringARound`. No earlier release has this protocol, so `TestRollingRestartAndHostMoveLoseNoRoundAndNoPrice` uses one binary |
| `TestKnownCopyReplacesItsOriginalAtAMemberThatHasJustStarted` | Two processes with one key | `TestMemberThatMeetsTheCopyFirstKeepsOneProcessAndReportsBoth` |

`TestStatusReportsUnreadableNewestRounds` moved from `internal/node` to `internal/store`. Its link to `/proc/self/mem` has the size 0, which the store now takes for a file without rounds, so the store's read hook injects the error.

Two things are weaker. `TestStatusReportsAStalledWriteOfTheLog` sets the start time of a write, because the files on which its predecessors blocked a real one are gone.
The tests that lose logs on a third of the weight have a `max_clock_skew` of 1 s (`TestDiskFaults...` in `test`) or 2 s (`recovery_test.go` in `test/operations`), because such a loss costs twice that time.
The flag `-default-skew` gives them the default of 15 s, which every other test has.

## Further tests of fixed bugs

| Deleted tests | Now covered by |
|---|---|
| `TestHomeBackupStartsAValidatorWithAPolicyAndSeeds` | `TestHomeBackupStartsAValidatorWithAPolicySeedsAndALinkedKey`, with the same assertions |
| `TestLogThatAVolumeHasHiddenIsLost`, `TestStandbyCopyFromBeforeTheLaunchIsLostAfterIt`, `TestMirrorOfAnEarlierKeyLosesNoInitialLog`, `TestCloseChangesTheModificationSecondOfEveryLogFile` | Each fault leaves an old log: `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer`, `TestHomeThatIsFirstCopiedAfterTheLaunchTimeKeepsItsLog` |
| `TestUnusedLegacyLogIsIntactOnlyBeforeRound1` | `TestInitialLogOfTheFirstReleasesIsIntactAfterTheLaunchTime` |
| `TestUnreadableMirrorLosesTheLogOnlyWhileTheErrorLasts` | The mirror is gone: `TestUnreadableWatermarkLosesTheLogOnlyWhileTheErrorLasts` |
| `TestOpenOfAConfirmedLogEndsTheDeclarationOfAMove`, `TestOnlyAnUndeclaredCopyIsAPossibleBackup`, `TestLegacyLogOverAnUnusedLogIsAPossibleBackup`, `TestCopyOverAnOlderLogInheritsNoDeclaration` | `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` |
| `TestOverrideIsRefusedWhileAURLCannotReadItsNewestRounds`, `TestOverrideIsRefusedWhileAURLIsWritingALaterRound`, `TestOverrideIsRefusedWhileAURLIsWritingACommittee`, `TestOverrideIsRefusedByAURLOfAnEarlierRelease`, `TestOverrideIsRefusedWhileAURLHangsInAWriteOfItsLog`, `TestOverrideIsRefusedWhileAURLHangsInTheConfirmationOfItsLog` | `TestAcceptedLossOfTheNewestRoundMakesItAnOrphan` |

An independent model-made [review](review-bounds-and-restarts.md) has checked this file against the changed assertions. It found no further weaker test, and ran the loss of disks with the default skew.
