# CL6: A slow clock kept a view on a paused gateway

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSlowClockDoesNotDelayAFailover` (`client`); "a slow clock does not keep ..." (`sdk/typescript/test/subscription.test.ts`)

**Symptom.** With a clock 14 s slow, the round arrived 17 s late (`clients/view_with_slow_clock`).

**Cause.** The deadline came from the local clock.

**Fix.** No round exists before its sample time, so the earliest arrival measures the clock's error. The client polls every endpoint for an overdue round, and a stream has 1 s left once that round is known to exist. A first round arrives at an unknown phase, so the first period assumes the whole skew. Measured: 2.0 to 2.1 s for views, and 3.0 to 3.3 s for subscriptions. The estimate affects no age.

**Cost.** With several endpoints, by calculation about four polls of each in the first period of 30 s. `TestViewOnAHealthyEndpointStopsPolling` requires none afterwards.
