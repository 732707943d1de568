# CL17: Streams stayed on a gateway that was 10 s behind

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSubscriptionLeavesAnEndpointThatFallsBehindGradually` (`client`); "a subscription leaves an endpoint that keeps it behind ..." (`sdk/typescript/test/subscription.test.ts`)

**Symptom.** At a period of 500 ms, subscriptions stayed 20 rounds behind (`clients/stream_stays_on_lagging_gateway`).

**Cause.** Each delivery restarted the timeout, and only stale rounds counted as lag.

**Fix.** The polls of CL6 show that newer rounds exist. A stream that stays behind a verified round for a request timeout is left. The rounds are now 0.24 s old.

**Rejected.** Judging lag by the clock alone would rotate healthy endpoints forever under a fast clock.

**Cost.** One poll a second of each endpoint while a round is overdue.
