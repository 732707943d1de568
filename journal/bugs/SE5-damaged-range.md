# SE5: a range over a damaged round gets no response

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRangeOverADamagedRoundIsRefusedOrEndsBeforeIt` (`internal/api`)

In `serving/damaged_range_is_not_503`, the status was sent before the rounds were read. They are now read once before it.

A JSON range is then 503. A binary one ends before the damage, uncached, because a 503 would keep a repairing gateway from the intact rounds (SE7).

Cost: every round of a range is read twice. [Costs](../fix-costs.md) has the measurement.
