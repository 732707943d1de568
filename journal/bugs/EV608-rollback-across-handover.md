# EV608: After a rollback across a handover, the verifier served the dropped branch

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestRollbackAcrossAHandoverStopsTheVerifier` (`relay/internal/relayer`)

**Symptom.** The verifier stayed `Active` with `oracle_relay_diverged` at 0 (`contracts/fork_at_handover_is_not_submitted`).

**Cause.** The relayer saw the oracle only through the SDK, which refuses the rounds of a committee that its checkpoint has retired.

**Fix.** [The auditor](../contracts-version-2.md#the-auditor) reads each endpoint directly, and also takes the evidence of `/v1/forks`. Its first version crashed at that answer, which a rerun of the script showed in 4 of 6 runs, and which `TestEvidenceIsTakenFromAnEndpointWithTheForkAlarm` now covers.

**Cost.** About two requests per endpoint for each accepted header.
