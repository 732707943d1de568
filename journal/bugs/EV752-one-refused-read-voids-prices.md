# EV752: One refused read made the relayer void all stored results

- **State:** fixed
- **Found by:** an independent tester (a model), in the first form of [version 2](../contracts-version-2.md)
- **Test:** `TestBriefFailureOfHistoryVoidsNoResult` (`relay/internal/relayer`)

**Symptom.** A 503 for 2 s voided the results at a restart that had dropped nothing.

**Cause.** Any error made the relayer omit the ancestor.

**Fix.** It does so only for `pruned`, or once the failure has lasted for `--replace-after`.
