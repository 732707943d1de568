# KE13: a wiped gateway with a slow clock served an older round as fresh

- **State:** fixed
- **Found by:** an earlier review (a model)
- **Test:** `TestWipedGatewayWithASlowClockServesALaggingUpstreamAsStale`, `TestStartedGatewayIsFreshFromTheRoundAtTwiceTheSkew` (`internal/gateway`)

**Cause.** A started gateway waited for the round that its own clock had scheduled, but may have served a later one.

**Fix.** It stays stale until it has the round that is scheduled twice `max_clock_skew` after its start. One skew, which the journal had
proposed, fails the test: the quorum can be ahead while the gateway is behind. An intact disk is not exempt, because an old copy looks the
same.

The first fix exempted a gateway whose clock precedes round 1, and so left the case open in a network's first 30 s. That exception is deleted.
No cheaper rule exists: a lagging upstream can deliver round 1 exactly on a slow gateway's schedule.

**Cost.** After each start, a gateway marks latest values stale and fails `/readyz` for up to 30 s, or 60 s with opposite skews. That includes
the gateway of a new devnet, unless it starts 30 s before round 1. The SDKs and commands return those prices. The check's `freshness` row allows
that interval while the gateway reports `syncing`; at a launch, it counts from the gateway's first answer.
