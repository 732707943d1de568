# EV611: A forged handover was not challenged while the forger stayed ahead

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestForgedHandoverThatStaysAheadIsChallenged` (`relay/internal/relayer`)

**Symptom.** The verifier stayed on the forged branch, with healthy metrics (`contracts/forged_handover_that_stays_ahead`).

**Cause.** The relayer waited until the oracle had reached the verifier's newest round.

**Fix.** It waits only for the end of the retired term. `oracle_relay_uncompared_seconds` reports any longer wait, and `oracle_relay_diverged` is set once per step.

**Cost.** None.
