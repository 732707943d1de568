# PU3: One lagging backend of a load balancer stopped the relayer

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestLowFeeIsRaisedForEveryClient` (`relay/internal/relayer`), `TestPricesSurviveRandomFaultsOfThePool` (`relay/internal/relayer`)

**Symptom.** 50 of 50 steps failed with `header not found` (`public/lagging_backend_stops_relayer`).

**Cause.** One failed read at the head's number ended the step.

**Fix.** A read of an unknown block or receipt has five attempts.

**Cost.** 20 ms per repeated read.
