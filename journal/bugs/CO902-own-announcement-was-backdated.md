# CO902: a member backdated its own announcement

- **State:** fixed
- **Found by:** [a review](../review-early-views.md) (a model), by reading
- **Test:** `TestOwnAnnouncementHasNoDelay` (`internal/protocol/broadcast`)

**Symptom.** The own announcement entered the median send time half of the longest grace interval too early, which is 190 ms for 120 members.
A heavy member, or one of a small committee, could therefore leave view 0 before the others. No round was seen to suffer.

**Cause.** The estimate subtracts half of the lowest round trip to the sender. That is the maximum value until a measurement, and a member never measures itself.

**Fix.** An unmeasured round trip counts as zero, as it does for clock readings.
