# PU6: A restart or a renewal needed a round that the oracle's nodes had removed

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestPrunedTipBlocksNeitherARenewalNorARestart` (`relay/internal/relayer`), `TestRestartWithoutTheAncestorVoidsTheResultsAfterItsTransaction` (`relay/internal/contract`)

**Symptom.** Every step failed (`public/restart_needs_pruned_round`, `public/keep_alive_needs_pruned_round`). With `round_retention` on every node, nobody could ever have resumed the verifier.

**Cause.** `submitHistory` needed the whole header of the tip.

**Fix.** A renewal is an ordinary update. A restart may omit the ancestor, and then counts as a truncation.

**Cost.** Anybody can void the stored results once per restart, until the next update.
