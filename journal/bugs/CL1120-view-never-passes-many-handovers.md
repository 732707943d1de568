# CL1120: a Go view never got a round after many handovers on a distant link

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestSubscriptionPassesMoreHandoversThanFitInOneTimeout` (`client`)

**Symptom.** The checkpoint preceded 45 handovers, and the round trip was 200 ms. `OpenView` and `Subscribe(ctx, 0)` retried without progress, so the example liquidator processed no round in 60 s.

**Cause.** A stream verifies a round within one `RequestTimeout`, which only other reads double. Each attempt also loaded the committee of every handover again, from a cache of 16.

**Fix.** After such a timeout with a stale checkpoint, the client reads the latest round in the background. The verifier keeps each committee's total weight, which is all that a verified handover needs.
In the test, the first change ends the stall, and the second lowers the requests for 40 committees from 102 to 40.
