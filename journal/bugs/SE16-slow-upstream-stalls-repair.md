# SE16: one slow upstream stalled a repair beside a working one

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSlowUpstreamDoesNotStallARepair` (`internal/gateway`)

Shown by `serving/slow_upstream_stalls_repair`.

**Cause.** Upstreams were asked one at a time, without a minimum rate.

**Fix.** After 1 s and 5 ms per damaged round, the next upstream starts beside the first, and the first to link wins. `restore` does the
same. Aborting a slow source was rejected, because it may be the only one (SE7).

**Cost.** Below 200 rounds a second, several upstreams send the same run. A gateway repairs one run at a time, the newest first, so a run
that only a slow upstream has still delays the next.
