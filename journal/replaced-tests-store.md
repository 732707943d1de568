# Replaced tests of the store

| Test | Change | Its fault is now covered by |
|---|---|---|
| `TestDamagedIndexYieldsNoPath` | With 2 pairs, a tree of format 2 has one leaf, so its path uses no hash of the index and was right. The test now uses two leaves in each format | The same test |
| `TestCheckpointMarkerHidesNoEarlierRound` | The rounds between a backup and a checkpoint are a gap, and were damage. The fixture's `restore` fetches both kinds, as a node does | The same test |
| `TestEachCopyOfTheCheckpointMarkerRestoresTheOther` | The manifest replaces the markers | `TestEachCopyOfTheManifestRestoresTheOther` |
| `TestRemovalOfABackupWithItsMarkerEndsTheGap` | The same | `TestRemovalOfABackupEndsTheGap` |
| `TestRunThatExceedsACommitBatchIsRepaired` | The backfill replaces staging | `TestDeletedFileIsRepairedInBatches` |
| `TestStagedRoundsAreServedOnlyOnceTheyLink` | The same | `TestBackfilledRoundsAreStoredOnlyOnceTheyLink` |
| `TestStagingLeavesDiskSpaceForAppends` | The same | `TestBackfillLeavesDiskSpaceForAppends` |
| `TestStartReadsAllRoundsOnlyWithoutALinkRecord` | The history tree replaces `linked-history` | `TestStartReadsAllRoundsOnlyWithoutAHistoryTree` |
| `TestKnownForgedRunBeforeADamagedRoundIsServedUntilTheRepair` | Fixed (KE14) | `TestForgedRunBeforeADamagedRoundIsNotServed` |
| `TestKnownReadOfALostCommitteeStartsNoRepair` | Fixed (KE25) | `TestReadOfALostCommitteeByItsHashStartsARepair` |

An independent model-made [review](review-bounds-and-restarts.md) has checked this file against the changed assertions, and found no weaker test.
