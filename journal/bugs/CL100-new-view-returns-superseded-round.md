# CL100: A new view first returned the superseded round of a lagging gateway

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNewViewsAndSubscriptionsSkipTheSupersededRoundOfLaggingEndpoints` (`client`), "a new view or subscription skips ..." (`sdk/typescript/test/lagging-endpoint.test.ts`)

**Symptom.** The preferred gateway had lost its upstream for under 75 s. In both SDKs, the first `WaitForRound` returned its round 1 at 70,000, while the second endpoint had round 3 at 100,000.

**Cause.** Only latest reads waited for the polls for an overdue round. A stream's first round was delivered at once, also to a subscription from the latest round.

**Fix.** That round now waits for the polls too, and its stream fails over if one has a newer round. A poll's own overdue answer waits for the other polls before it reaches the views, because two endpoints can lag.

**Cost.** While the next round is overdue, a stream's first round and a polled one arrive up to `HedgeDelay` later.
