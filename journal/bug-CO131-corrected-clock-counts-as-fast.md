# CO131: a corrected clock counts as fast until the observer restarts

- **State:** open. A member whose clock is far ahead reports no prices if, since its start, the clocks of two thirds of the weight have each been over a period ahead. Correcting its clock or restarting it ends that, by reading.
- **Found by:** an independent tester (a model)
- **Test:** the expected failure `TestKnownCorrectedClocksStillCountAsFast` (`internal/faulttest/sim`)

**Symptom.** `corrected_clock_still_counts_as_fast`: two of 4 members in turn have a clock that is a period plus 35 s ahead. Later a third has such a clock, and the fourth stops. Every pair is `no_price` from then on. The case is beyond the budget.

**Cause.** The fix of [CO121](bug-CO121-fast-clock-reports-no-prices.md) uses `MaxWallOrigin`, which never decreases, so `isHonestClockBeforeDeadline` no longer finds more than W/3.

**Not attempted.** If that maximum expired, a member whose recent statuses were all delayed would look like a slow clock, and could hide a late sample. That risks a wrong price in place of `no_price`.

The simulator's own check excuses any clock that has ever stepped, so its random runs cannot find this bug.
It also rejects the empty report that follows the step of a single running node's clock, which is CO121's cost, so the test restarts that node.
