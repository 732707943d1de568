# CO753: a restart dropped served rounds while one member was still asking its gateway

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestGatewayThatClaimsLaterRoundsDelaysARestartByOneStallTimeout` (`internal/protocol/replica`)

**How it showed.** Only one of four members on old disks listed the gateway. The others skipped the wait, and restarted without it.

**Cause.** A member's status did not show that it was waiting for a gateway.

**Fix.** It sets `has_lag_proof` while a gateway claims later rounds, or has not answered in its first 4 s. The others then wait for at most one stall timeout.

**Cost.** An unreachable gateway delays a restart for up to 4 s after the start of a member that lists it.
