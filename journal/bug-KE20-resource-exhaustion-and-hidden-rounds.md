# KE20: resource exhaustion, and endpoints that hide rounds

- **State:** partly fixed. One client can take all API connections of a node, and if every endpoint hides newer rounds, an older one passes as the latest until it is stale.
- **Found by:** a reviewer of the clients and nodes (a model)
- **Test:** `TestKnownOneClientExhaustsConnections` (`internal/api`), `TestKnownOnlyEndpointHidesNewRounds`, `TestLatestReadAsksOtherEndpointsForAnOverdueRound` (`client`)

**Symptom.** While one address holds a validator's 256 API connections, a second address gets status 503.

**Cause.** The API's limits are per node, not per client address.

**Attempts.** Limits per address were left to a proxy ([latest-price.md](latest-price.md)). They are feasible, but there was no time for an attempt in the last round.

**Fix in the SDKs.** TypeScript views poll, and a latest read whose successor is overdue asks the other endpoints. Rounds that all endpoints hide look like a halt, so no fix is possible for them.

**Cost.** While a round is overdue, each endpoint gets one poll every 1 to 3 s, for which one read waits up to 500 ms. A clock that is fast by over 3 s causes that in every period.

**Not attempted, and without a test.** A flood of urgent requests; TypeScript's soft memory bound, and its 0.3 s block at 16,384 pairs; a hidden newer last price that is stale.
