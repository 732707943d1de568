# PU7: Current texts for a low fee were not recognized

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestLowFeeIsRaisedForEveryClient` (`relay/internal/relayer`)

**Symptom.** No transaction was sent with the texts of geth 1.17, Besu or Nethermind (`public/fee_refusal_text_is_not_recognized`).

**Cause.** Three substrings stood for all refusals.

**Fix.** `ClassifyRefusal` tells a known transaction, a used nonce, a refused replacement and a low fee apart. The low fee was also checked against geth 1.17.10.

**Cost.** None.
