# PU5: Fees that had outgrown the balance never came down

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestFeesThatOutgrowTheBalanceReturnToTheMarkets` (`relay/internal/relayer`)

**Symptom.** Every step failed with `insufficient funds` (`public/raised_fee_exceeds_balance`).

**Cause.** Only a new nonce reset the fees.

**Fix.** The balance limits the fee cap. If no raise fits, the sender offers the market's fees again.

**Cost.** None.
