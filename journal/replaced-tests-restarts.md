# Tests replaced with the recovery handshake

`TestFixedSeeds` (`internal/faulttest/sim`) draws lost logs, wiped disks and rollbacks on any share of the weight, beside pauses, partitions and handovers. It then restores rounds, accepts the loss and requires progress.

| Deleted | Its fault is now in |
|---|---|
| `replica/override*_test.go`, `replica/confirmation*_test.go` | `TestFixedSeeds`, at random steps only. The scripted schedules are not ported yet |
| Package `recovery`, `signing/answers_test.go`, `consensus/lostvotes_test.go`, `TestOnlyAnUnloggedVoteWithTheOwnSignatureProvesALoss` | `TestFixedSeeds`, `TestNodeThatMayNotVoteNeitherCommitsNorFreezes`. The log of another key has no test yet |
| `TestKnownCopyOfAPartitionedMemberSignsAConflictingCommit` | `TestCopyOfAPartitionedMemberSignsNoConflictingCommit` |
| `TestKnownHandoverToAStoppedQuorumHalts` | `TestChangeToAStoppedQuorumIsDropped` |
| `TestRecoveryResponsesCauseFewPairings` | `TestForgedRestartsCauseFewPairings` |
| `TestKnownUpgradeWithRewrittenKeyFilesHaltsBesideASilentMember` | Crashes in `TestFixedSeeds`. The protocol no longer sees file times |
| `TestCommitForARoundThatTheTipHasReachedIsDropped` | No test yet. The migration drops every commit of format 1 |
