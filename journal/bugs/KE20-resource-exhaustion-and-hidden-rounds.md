# KE20: resource exhaustion, and endpoints that hide rounds

- **State:** fixed, but for an assumption: if every endpoint hides newer rounds, an older one passes as the latest until it is stale.
- **Found by:** a reviewer of the clients and nodes (a model)
- **Test:** `TestOneAddressCannotTakeAllConnectionsOrSubscribers` (`internal/api`), `TestLatestReadAsksOtherEndpointsForAnOverdueRound`, and `TestOnlyEndpointHidesNewRoundsUntilItsRoundIsStale` (`client`)

**Symptom.** While one address held a validator's 256 API connections or its 64 subscribers, a second address got status 503.

**Cause.** Both limits counted per node. Limits per address were left to a proxy ([latest-price.md](../latest-price.md)).

**Fix in the node.** Both use the transport's slot pool, now `internal/support/slotpool`. At the limit, a client takes the newest slot of the address that holds the most,
if that has at least two more than its own. A fixed limit per address was rejected, because all clients behind a proxy share one.

**Fix in the SDKs.** TypeScript views poll, and a latest read whose successor is overdue asks the other endpoints. CL100 and CL105 added new streams and concurrent reads.

**Why no fix exists if all endpoints hide a round.** In one execution the network has not published round r + 1, and in the other every endpoint withholds it. The client receives the same bytes at the same times.
A round may take a whole period, and clocks may be off by the skew, so the first execution requires round r until it is stale. The client therefore returns it in the second too.

**Cost.** At the limit, clients with many addresses can reset the connections of one that holds many, such as a proxy; before, they could only take the free ones.
While a round is overdue, each endpoint gets one poll every 1 to 3 s, for which one read waits up to 500 ms. A clock that is fast by over 3 s causes that in every period.

**Not attempted, and without a test.** A flood of urgent requests; TypeScript's soft memory bound, and its 0.3 s block at 16,384 pairs.

A hidden newer last price is [KE20b](KE20b-hidden-last-price.md).

## Nodes

At a validator's request rate, 250 pollers of one address delayed another address's latest price by 250 ms, in virtual time. The due tokens now go to the addresses in turn, which makes that at most 2 ms
(`TestRequestsOfOneAddressDelayAnotherByOneToken`, `internal/api/httpserver`). The same queue holds the urgent requests.

A cap on each address's waiting requests was rejected by argument: behind one proxy, it would halve the share of latest values beside a flood of history. Reserving the token on arrival keeps that share.
Reads of history still share one queue per class, and no promise bounds their delay.

A gateway whose upstreams all hide a round is in the position of such a client, and marks its own latest round as stale at the same age.
