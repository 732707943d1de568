# PU14: `Retry-After` of an EVM node was ignored

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestRetryAfterSilencesANode` (`relay/internal/ethnode`)

**Symptom.** A node got 20 requests during a limit of 20 s (`public/rpc_retry_after_is_ignored`).

**Cause.** The transport did not read the header.

**Fix.** It sends that node nothing until then, for at most a minute.

**Cost.** None.
