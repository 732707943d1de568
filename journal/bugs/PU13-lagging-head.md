# PU13: A lagging head was reported as a second process with the key

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestLowerHeadOfALoadBalancerIsNoForeignTransaction` (`relay/internal/relayer`)

**Symptom.** 3 or 4 of 5 updates counted as `displaced` (`public/lagging_head_reports_foreign_transaction`).

**Cause.** A lower head lowered the nonce, and the refused duplicate was recorded as an attempt.

**Fix.** A lower head counts only if the node lacks the earlier number, and a refused transaction is no attempt.

**Cost.** One more request after a lower head.
