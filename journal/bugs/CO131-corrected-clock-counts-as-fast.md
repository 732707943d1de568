# CO131: a corrected clock counts as fast until the observer restarts

- **State:** fixed.
- **Found by:** an independent tester (a model)
- **Test:** `TestCorrectedClocksDoNotCountAsFast`, `TestCorrectedClocksDoNotCountAsFastWhileTheOwnClockStaysAhead` (`internal/protocol/scenarios/pacing`)

**Symptom.** `corrected_clock_still_counts_as_fast`: two of 4 members in turn have a clock that is a period plus 35 s ahead. Later a third has such a clock, and the fourth stops. Every pair is `no_price` from then on. The case is beyond the budget.

**Cause.** The fix of [CO121](CO121-fast-clock-reports-no-prices.md) uses `MaxWallOrigin`, which never decreased, so `isHonestClockBeforeDeadline` no longer found more than W/3.

**Fix.** Each own commit lowers that maximum towards the newest reading: at once as far as the own clock, and beyond it by 1% of the period ([CO200](CO200-two-pauses-hide-a-late-sample.md)). The tester's script was not kept, so only the simulator has run its case.

- *Agreement and progress.* Only the report's content changes.
- *Inclusion.* A lower maximum only keeps prices in a report.
- *Bound.* Delayed statuses hide no more lateness than the own clock did at that commit, plus that 1% per round, and a faulty member changes only its own reading.

**Failed attempt at the rest.** Without the limit at the own clock, the remaining case passes, but delayed statuses hide a late sample (`TestDelayedStatusesHideNoLatenessAfterCorrectedClocks` in `internal/protocol/round`).
To a member whose clock is 65 s ahead, corrected clocks give the same readings as statuses that are 65 s late give to a correct one, and there a price would be wrong.

**The simulator** excused any clock that had ever stepped. It now excuses one until two periods after its step has ended, and then only while a status that the node has received still counts by the rule above.
It rejects an empty report while the other clocks exceed W/3, unless the own clock has just stepped.
It cannot reject every empty report, as at 4f00945, because the fix of KP21 needs those of late rounds.
It also rejects the empty report that follows the step of a single running node's clock, which is CO121's cost, so the test restarts that node.

**Cost.** None.

**Later.** The highest readings are deleted. A corrected clock answers a new request, which a delayed status cannot imitate; see [the pacing clock](../pacing-clock.md).
