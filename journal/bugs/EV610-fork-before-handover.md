# EV610: A fork was not proven once the other branch had a new committee

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestForkIsProvenAfterTheOtherBranchHasChanged` (`relay/internal/relayer`)

**Symptom.** Every simulation reverted with `UnknownCommittee` (`contracts/fork_before_handover_is_not_proven`).

**Cause.** The relayer offered only the SDK's two headers, one of which the verifier could not check.

**Fix.** [The auditor](../contracts-version-2.md#the-auditor) submits the other branch's header of the verifier's own committee, or that committee's handover.

**Cost.** As for [EV608](EV608-rollback-across-handover.md).
