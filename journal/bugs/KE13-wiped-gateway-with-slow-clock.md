# KE13: a wiped gateway with a slow clock served an older round as fresh

- **State:** partly fixed. It remains if every upstream lags and misreports the members' clock. The deleted wait of 30 s after each start closed that case. So it is a choice for availability, and no assumption.
- **Found by:** an earlier review (a model)
- **Test:** `TestWipedGatewayWithASlowClockServesALaggingUpstreamAsStale`, `TestWipedGatewayServesALaggingUpstreamAsStale`, `TestStartedGatewayIsFreshFromTheNextRound` and the expected failure `TestKnownWipedGatewayTrustsAnUpstreamThatLagsAsMuchAsItsClock` (`internal/gateway`)

**Cause.** A started gateway waited for the round that its own clock had scheduled, but may have served a later one.

**First fix.** It stayed stale until it had the round that is scheduled twice `max_clock_skew` after its start. One skew, which the journal had
proposed, fails the test: the quorum can be ahead while the gateway is behind. An intact disk is not exempt, because an old copy looks the
same.

An earlier version exempted a gateway whose clock precedes round 1, and so left the case open in a network's first 30 s. That exception is deleted.
No cheaper rule exists: a lagging upstream can deliver round 1 exactly on a slow gateway's schedule.

That cost 30 s of stale prices after every start: 28.5 s in one run on a devnet with a period of 2 s.

**Present rule.** The gateway waits for the first round that is due after its start, by its own clock and by the members' clock as a recovered upstream reports it, and never beyond twice the skew.
In 16 starts on that devnet, half with an empty disk, it was fresh after 0.05 to 2.12 s (median 0.87 s, under load). The excess over a period is the time in which a round is certified.

**What this gives up.** Let the gateway's clock be d behind the members, and let every upstream that answers lag by d and report a clock that is d behind too.
The gateway then receives the same bytes, at the same readings of its clock, as on a healthy network with a correct clock. It must serve fresh prices within a period there, so it does here.
After a lost disk, it can thus serve as fresh a round that is up to d older than one that it has served. One current upstream prevents that, and an SDK refuses a round below its own newest one.

**No third rule exists.** The expected failure gives the gateway the inputs of the healthy test. No certified data can separate the two, because a delayed copy of it is valid, and the members sign no challenge of a reader.
So the only fix is to be stale in both, for twice the skew after every start. A wait only after an empty disk would leave the case of an old copy.
