# US606: after lost logs, `OracleQuorumLost` named no member

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestStatusAndMetricsShowTheFenceAndALostLog` (`internal/node`)

**Symptom.** The alert read "Needed weight: 0. Missing:."

**Cause.** Its condition subtracted the members that cannot vote, and its text counted only connections.

**Fix.** All three metrics use one list of the members that are missing or cannot vote. `/v1/status` and `oracle doctor` still count connections.
