# Replaced tests of the pacer

| Deleted or renamed | Its fault is now covered by |
|---|---|
| `TestOwnClockStepCountsAsElapsedTimeUntilTheNextCommit`, `TestDelayedStatusesHideNoLatenessAfterCorrectedClocks` | `TestOnlyProvenLagsOfAThirdExtendTheTimeToSample` |
| `TestKnownCorrectedClocksCountAsFastWhileTheOwnClockStaysAhead` | `TestCorrectedClocksDoNotCountAsFastWhileTheOwnClockStaysAhead` |
| `TestKnownStepOfTheOwnClockEmptiesTheNextReport` | `TestStepOfTheOwnClockEmptiesNoReport` |
| `TestKnownDelayOfEveryStatusSinceTheStartHidesALateSample` | `TestDelayOfEveryStatusSinceTheStartHidesNoLateSample`. It delays the statuses by 70 s as before, and then the clock answers too, since only then is a round published |
| `TestKnownWaitsForCommitsAndRevealsMissTheDeadlineAtTheLargestSkew` | `TestWaitsForCommitsAndRevealsMissNoDeadlineAtTheLargestSkew` |
| `TestKnownMemberThatLagsByTheWindowIsExcludedAt400Pairs` | `TestFaultyTicksCannotLeaveAFetchingMemberBehind` |
