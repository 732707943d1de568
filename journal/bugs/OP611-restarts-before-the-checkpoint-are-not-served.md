# OP611: a node had no restart before its checkpoint or retention, so a truncated client got no latest price (the nodes' part of CL602)

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestRestartsBeforeTheCheckpointAreBackfilledAndServed` (`internal/historysync`), `TestRetentionKeepsTheFirstHeaderOfEachRestart` (`internal/store`)

**How it showed.** `operator/truncated_client_cannot_read_new_gateway` and `clients/truncated_checkpoint_blocks_latest_price`: a restart dropped a client's checkpoint, and its gateway then started from a later one. Every read failed with `pruned`.

**Cause.** Only the first header after a restart tells a truncation from a fork, and a node kept it only with its round.

**Fix.** Each node [keeps those headers](../catch-up-without-rounds.md) in `restarts/`. It saves them before it prunes, fetches them for each gap, checks them against the history tree, and serves them at `/v1/restarts`.

**Cost.** One small file for each such restart.
