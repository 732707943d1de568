# CO1101: a gateway that started with a fast clock stayed stale after the correction

- **State:** fixed
- **Found by:** a model that tested the core on the real programs
- **Test:** `TestGatewayThatStartsWithAFastClockIsFreshAfterTheCorrection` (`internal/gateway`)

**How it showed.** A gateway started with a clock that was 1 h ahead, and corrected 3 s later. It stored every round, but marked its prices as stale and failed `/readyz`, in 3 of 3 runs.

**Cause.** The gateway waits for the first round that is due after its start, and it read that time only once.

**Fix.** Each attempt dates the start anew, as the present wall time minus the monotonic uptime. The offset of the members' clocks is measured against the same present clock.
