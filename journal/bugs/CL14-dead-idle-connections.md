# CL14: Dead idle connections stopped latest reads for 95 s

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDeadIdleConnectionsFailOnlyOneRead` (`client`)

**Symptom.** After history load and a firewall's loss of state, 17 reads failed in a row (`clients/dead_idle_connections_stop_reads`).

**Cause.** Each timeout closed only its own connection.

**Fix.** A request that ends after 250 ms or more without any response of its endpoint closes that endpoint's idle connections. Each endpoint has its own pool. One read fails now.

**Cost.** New handshakes after such a timeout. A supplied `HTTPClient` loses all its idle connections.
