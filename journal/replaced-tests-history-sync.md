# Replaced tests: history sync

| Test | Now |
|---|---|
| `TestCheckpointRoundIsVerified` (`node`) | The same name in `historysync`, and `TestCheckpointRoundIsNotStoredWithoutItsCommittee` |
| `TestRepairKeepsItsRoundsWhileTheOnlyHolderLimitsItsRate` | `TestBackfillKeepsItsRoundsWhileTheOnlyHolderLimitsItsRate`, with the same 40 ignored requests and 8 transfers |
| `TestStartedGatewayIsFreshFromTheRoundAtTwiceTheSkew` | `TestStartedGatewayIsFreshFromTheNextRound`. The other gateway tests date their start one period earlier, instead of twice the skew |
| `TestDamagedRunIsRepairedFromSeveralAnswers` | It answers newest first, and no longer expects 503 until the last answer, because each answer links by hash |
| `TestIdleNonMembersDoNotDelayTheBootstrap` | The same 256 outsiders and limit, against the new bootstrapper |
| `TestLongRetiredKeysCannotReplaceADamagedRound` | It keeps transcripts forever. It expects some that are 30 days old, which the gateway used to fetch before it knew the newest round |
| `TestSyncResponsesShrinkWithTheBacklog` | The same 128 KiB hold 3 rounds of format 2, instead of 4 |
| `TestKnownCatchUpOfANeededMemberExceedsAPeriod` | `TestNeededMemberCatchesUp1500RoundsWithinAPeriod` |
| `KnownValidatorFromACheckpointLacksEarlierHandovers` | The end of `TestEmptyNodesJoinAfterTheWholeGenesisCommitteeHasStopped` |
| `TestKnownGatewayDoesNotResumeAfterAHaltBeyondTheAgeLimit` | `TestRunningGatewayDoesNotExtendAnExpiredChain`, which has the same input |
| `TestKnownEarlyRoundLooksFreshToANodeThatReceivesItLate` | `TestEarlyRoundEqualsATimelyOneForANodeThatReceivesItLate` |
| The two weekend cases of `deploy/alerts_test.yml` | One case with certified reasons |

An independent model-made [review](review-bounds-and-restarts.md) has checked this file against the changed assertions, and found no weaker test.
