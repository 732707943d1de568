# EV609: A fork was not proven once the other branch had restarted

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestForkIsProvenAfterTheOtherBranchHasChanged` (`relay/internal/relayer`)

**Symptom.** Every simulation reverted with `NotFork` (`contracts/fork_before_restart_is_not_proven`).

**Cause.** The relayer offered only the SDK's two headers, and a restart between them explains a difference.

**Fix.** [The auditor](../contracts-version-2.md#the-auditor) submits the other branch's first header from the verifier's round on.

**Cost.** As for [EV608](EV608-rollback-across-handover.md).
