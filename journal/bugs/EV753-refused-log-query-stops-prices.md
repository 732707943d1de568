# EV753: A `Retry-After` for `eth_getLogs` stopped all updates

- **State:** fixed
- **Found by:** an independent tester (a model), in the first form of [version 2](../contracts-version-2.md)
- **Test:** `TestLimitsOfEventQueriesStopNeitherPricesNorTheSearch` (`relay/internal/relayer`)

**Symptom.** The relayer sent nothing in 30 s.

**Cause.** Each step began with that query, whose refusal silenced the whole node.

**Fix.** Queries of events have their own transport.
