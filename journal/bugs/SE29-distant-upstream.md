# SE29: a gateway whose upstreams needed over 1 s for a status stayed stale

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestGatewayRecoversFromAnUpstreamWithASlowStatus` (`internal/gateway`)

Shown by `operator/distant_upstream_keeps_gateway_stale`.

**Cause.** Every poll of the recovery had a timeout of 1 s.

**Fix.** For a reachable upstream that misses it, the recovery uses the monitor's last status. The condition on the stored round is
unchanged.
