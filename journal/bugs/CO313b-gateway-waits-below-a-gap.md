# CO313b: a gateway stayed stale for up to 128 rounds below a gap of its upstream, and for good on a dropped branch

- **State:** fixed
- **Found by:** a tester (a model) as a lead, and a reading of the code
- **Test:** `TestGatewayJumpsOverTheFewRoundsThatItsUpstreamLacks`, `TestGatewayLeavesADroppedBranchBesideAnUpstreamThatStartedAfterTheRestart` (`internal/gateway`)

**How it showed.** The upstream had started from a checkpoint a few rounds after the newest one of the gateway, or after a restart that had dropped that round.

**Cause.** A gateway's jump needed 128 rounds and a history proof, and it left a dropped branch only with the whole first round of the restart.

**Fix.** After 2 s without the next round, a gateway jumps any distance, and within one incarnation also without a proof. To leave a dropped branch, the upstream's oldest round of the same committee replaces a pruned first round.

**Cost.** None.
