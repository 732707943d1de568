# PU11: A successful deployment was reported as failed

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestTransactionThatTheNodeAlreadyKnowsSucceeds` (`relay/internal/ethnode`)

**Symptom.** After `already known`, the command printed neither an address nor a hash (`public/deployment_reported_as_failed`).

**Cause.** `Transact` dropped the hash after any error.

**Fix.** A known transaction is a success. After another error the receipt is read once, and the error names the hash.

**Cost.** None.
