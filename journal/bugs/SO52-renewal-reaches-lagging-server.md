# SO52: a renewal that reaches a lagging server replaces the current connection

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestRenewalThatReachesALaggingServerKeepsTheCurrentConnection`, `TestLaggingServerDeliversNoOlderUpdateAfterTheCurrentOneCloses` (`internal/feed/stream`)

On real processes, with one vendor whose new server lagged by 6 s, Binance set a wrong price in 33 of 36 rounds. The four exchanges with timestamps had no price in 33 to 36. All five now have the right price in all 36.

The fix for SO17 compared a new connection with the sequence numbers at its dial, which a lagging server passes after its lag. It also let a minority of the symbols be behind, and at Binance a server that had sent nothing yet took over at once. Bybit's `ts` is the time of sending, so its old updates passed as a restart of the service.

A new connection must now deliver an update that the open one received within the last second, and reach all of its quotes within 500 ms. One that is known to be behind is closed, even if the open one has just ended. Bybit's engine time now orders its updates too.

Cost: if no symbol of a connection changes, its renewal waits for up to a minute, and so do added symbols. A Binance server that lags when no connection is open stays undetectable once it has passed the last sequence number (KE11).
