# KE13: a wiped gateway with a slow clock served an older round as fresh

- **State:** partly fixed. In the first 30 s of a network with a period below 30 s, a wiped gateway with a slow clock and lagging upstreams can still serve an older round as fresh.
- **Found by:** an earlier review (a model)
- **Test:** `TestWipedGatewayWithASlowClockServesALaggingUpstreamAsStale` (`internal/gateway`), `TestKnownGatewayWhoseClockPrecedesTheLaunchServesALaggingUpstreamAsFresh` (`internal/gateway`)

**Cause.** A started gateway waited for the round that its own clock had scheduled, but may have served a later one.

**Fix.** It stays stale until it has the round that is scheduled twice `max_clock_skew` after its start. One skew, which the journal had
proposed, fails the test: the quorum can be ahead while the gateway is behind. An intact disk is not exempt, because an old copy looks the
same.

A gateway whose clock precedes round 1 does not wait, because every new network and devnet would begin with 30 s of stale prices. That is a
choice, and deleting the condition would close the case. It needs two rounds within twice the skew, so it cannot occur at a period of 30 s
with the default skew.

**Cost.** After each start, a gateway marks latest values stale and fails `/readyz` for up to 30 s, or 60 s with opposite skews. The check's
`freshness` row now allows that while the gateway reports `syncing`, and the gateway's test fixture has no skew.
