# PU1: A refused `storeKeys` stopped all updates

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestRefusedTransactionBlocksNoSmallerUpdate` (`relay/internal/relayer`)

**Symptom.** One update was followed only by refusals at the node's fee cap (`public/refused_key_storage_stops_prices`).

**Cause.** The planner returned one action until that succeeded.

**Fix.** It returns all due actions in order, and the sender takes the first that the node accepts. Keys wait 5 minutes after a failure, and may cost only half the balance.

**Cost.** None.
