# US605: `oracle members` did not show the pairs that are `too_uncertain`

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestPairWhoseReportsDisagreeIsUncertain` (`internal/cli/risk`)

**Symptom.** The alert said to run `oracle members`, which showed the pair with full spare weight.

**Cause.** It counted only abstentions.

**Fix.** It lists the pairs that have an estimate but no firm price. `oracle doctor` still judges only the node's own sources, which do give an estimate.
