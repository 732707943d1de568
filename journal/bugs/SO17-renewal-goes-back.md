# SO17: a renewed connection replaces the current one although it is behind

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNewConnectionDeliversNoOlderUpdate` (`internal/feed/stream`)

`sources/renewed_connection_goes_back_in_time` certified 100 for 90. Each connection ordered updates by itself, and a handover compared only pings.

A new connection now inherits each symbol's sequence number, so its older updates are dropped as within one connection. That also covers a reconnection after a failure, which the suggested check in `canReplace` would not. A connection that is behind replaces no working one.

A vendor can reset its numbers, and Binance has no timestamp that shows it, so an inherited number expires after 2 minutes. Once the old connection has closed and a lagging one has passed its last number, the lag is undated, like any other (KE11).

Cost: after a real reset, Binance has no quotes for 2 to 3 minutes.
