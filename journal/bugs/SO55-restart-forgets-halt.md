# SO55: a restart forgets that a market is halted

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestMarketIsNotQuotedBeforeItsStatusIsKnown` (`internal/feed/stream`)

Coinbase sends statuses at intervals, and a market counted as trading until the first. With an interval of 6 s, restarted validators certified a halted market in 2 rounds of 2 s; now in none. Kraken had the same mistake if its status request was dropped, and both had it after an outage.

A connection now withholds its quotes until its first status message. It inherits the statuses only of a connection that answered within the last 5 s. Saving the halts in `quotes.bin` was rejected: it misses one that began in the downtime.

Cost: after a start or an outage, these two streams have no quotes until that message, and none at all behind a proxy that drops it. Two tests required quotes from a vendor that sent no status. Their vendor now sends a status that lists no product, and their assertions are unchanged.
