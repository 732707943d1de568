# EV607: A waiting update was not replaced while the EVM chain made no block

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestWaitingUpdateOfAnOutdatedPriceIsReplaced` (`relay/internal/relayer`)

**Symptom.** The first block stored 105,873 for 74,114 (`contracts/waiting_transaction_is_not_replaced`).

**Cause.** Without a new block the sender offered the same fees, which every node refuses.

**Fix.** If the waiting price is outdated, both fees rise by the minimum of a tenth. An unchanged price still raises nothing.

**Cost.** In a halt with a moving market, the tip can rise to eight times the suggestion plus an eighth of the base fee. The waiting update then stays, and expires after `--max-update-age`.
