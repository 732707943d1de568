# KE24: streams and outages cause abstentions

- **State:** open. One hung connection of a stream expires all its quotes for up to 10 s, and a depeg or restart while a rate has one vendor can unprice the converted pairs.
- **Found by:** a reviewer of the streams (a model)
- **Test:** expected failure: `TestKnownHungConnectionDelaysTheHeartbeatOfTheOthers` (`internal/feed/stream`)

A source has one heartbeat, the oldest of its connections. A hung connection therefore expires the quotes of the others until its ping times out.

Closing a connection that falls 2 s behind another was rejected on paper: after a pause of the process, the one with the larger backlog is behind too. A heartbeat for each connection would fix it, and changes how every streamed quote is dated. There was no time for that.

The other parts abstain on quotes that are late or unproven, and have no test of their own here: pings over 1.5 s, a backlog after a pause, and a depeg or restart while a rate has one vendor. No adapter has read a live exchange.
