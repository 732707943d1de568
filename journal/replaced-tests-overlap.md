# Tests replaced with overlapping rounds

| Deleted or changed | Its fault is now in |
|---|---|
| `TestBacklogSkipIsTriedOnceAndOnlyIfTheClocksAgree` (`round`), deleted with its rule | `TestBacklogEndsIfMembersDisagreeAboutTheSkip` and `TestShortCrashUnderAttackLeavesNoBacklog` (`sim`), unchanged |
| `TestKnownShortPeriodMissesDeadlines` | `TestEquivocationAndBadRevealsMissNoDeadlineAtTwoSeconds`, with the deadline of 5 s under attack |
| `TestKnownMemberThatFetchesTheParentIsExcludedAtAShortPeriod` | `TestMemberThatFetchesTheParentCountsInOverlappingRounds`, without the two rounds of the launch |
| The tests in `round/pacer_test.go`, and `TestLossStaysInTheLogUntilTheChainHasPassedItsHorizon` (`signing`), ran at 1 s | They test the rules of sequential rounds, and run at 5 s. `TestLateRoundIsTickedWhileItCanMeetItsDeadline` and `TestStampIsTheNextRoundUnlessTheWindowHasAGap` cover shorter periods |
| A commit for the parent's round was invalid (`chain/tip_test.go`) | `TestSealOfAPassedRoundFencesTheWindow` (`signing`), `TestSealThatPassesTheNextSlotCausesARestart` (`sim`) |
