# SE9: two gateways that follow each other reported a connected quorum during a halt

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRelayedConnectionsKeepTheirAgeAndExpire` (`internal/gateway`)

Shown by `serving/gateway_cycle_hides_lost_quorum`.

**Cause.** A gateway dated a relayed report by its arrival, so the best one circulated forever.

**Fix.** `/v1/status` has `connections_age_ms`, which grows with each relay. A gateway prefers reports under 20 s old, and drops those over
80 s. Preferring validators' reports would not end a cycle behind a third gateway.

**Cost.** More than eight relays from a validator, the connections can be unknown. A gateway of 4f00945 in a cycle still resets the age.
