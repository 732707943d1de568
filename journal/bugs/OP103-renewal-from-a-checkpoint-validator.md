# OP103: a checkpoint cannot be renewed from a validator that started from one

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestEmptyNodesJoinAfterTheWholeGenesisCommitteeHasStopped` (`test`), `TestLeavesAndHandoversAreBackfilledBesideLyingHungAndPrunedSources` (`internal/historysync`)

**How it shows.** `operator/checkpoint_renewal_fails_on_renewed_validator`: `oracle checkpoint` fails with "this node started from a checkpoint, and has no handover of committee". No answer is wrong.

**Cause.** Only gateways and `oracle restore` fetched the earlier handovers, over HTTP. After a restore of that validator, the script's renewal passes.

**Fix.** Every node backfills the handovers and history leaves before its checkpoint, and a validator gets them from its peers ([history-sync.md](../history-sync.md)).
