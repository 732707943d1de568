# KN16: After a truncation, anybody could stop a verifier for good

- **State:** fixed
- **Found by:** a model, by reading
- **Test:** `TestTruncationVoidsTheStoredResultsAndTheVerifierContinues` (`relay/internal/contract`), `TestOrphansOfAHandoverBaseStopTheVerifierInNoOrder` (`relay/internal/contract`)

**Symptom.** An orphan is public, and submitting a fresh one made the restart stop the verifier. An immutable market could then never liquidate.

**Cause.** A dropped tip was a permanent status.

**Fix.** The verifier [voids its stored results and continues](../contracts-version-2.md#truncations). Four further ways to present an orphan as a fork are closed. A fork, a dropped handover and 14 idle days still stop it, as the guarantees state.

**Cost.** 2,289 gas per read. Reads revert between the restart's transaction and the next update.
