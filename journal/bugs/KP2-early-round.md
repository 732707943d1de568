# KP2: a round that was certified early later looks fresh

- **State:** assumption. If a quorum's clocks are ahead together, the chain halts until that round's time, and a node that first receives the round then serves it as fresh.
- **Found by:** a reviewer of the nodes (a model)
- **Test:** `TestRoundThatArrivedAnHourEarlyIsNeverServedAsFresh`, `TestEarlyRoundEqualsATimelyOneForANodeThatReceivesItLate` (`internal/api`)

A quorum whose clocks are an hour ahead certifies a round, and the chain halts until its time. Its prices then looked fresh, because only the timestamp was judged.

The store now keeps the newest round's arrival on the monotonic clock, and in the file `early-arrival` if it was dated in the future. The API ages the round from that arrival.

Setting `stale` was not enough, because a new SDK process ignores that unsigned flag. So the node answers latest values with 503 while the timestamp would look fresh to any client, which also protects released SDKs. The round stays readable by number.

"Certified an hour early" and "certified on time" have the same bytes for a node that first sees the round at its time. The halt must stay too: round numbers cannot decrease, so any further round would also be in the future. [KE12](KE12-early-round-looks-fresh.md) is the SDKs' side.

Cost: at 30 s, about 3 minutes without a latest value at the end of such a halt, unless the next round comes first.

**Why the rest is an assumption.** Take a healthy run, in which the network was halted until time T, and correct clocks certify round r at T. In the other run, the clocks of a quorum read T an hour early.
Every signed time is a reading of those clocks: the timestamp, the parent's timestamp, and the ages of the evidence. So the market of an hour earlier can give the same round and transcript as a healthy market at T.
A node that starts at T gets the same bytes in both runs, and must serve them as fresh in the first. Format 2 adds no time from outside the quorum.
