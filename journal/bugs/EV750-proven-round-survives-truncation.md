# EV750: A proven round stayed provable after a truncation

- **State:** fixed
- **Found by:** an independent tester (a model), in the first form of [version 2](../contracts-version-2.md)
- **Test:** `TestStaleRestartVoidsTheResultsAndTheProofsOfDroppedRounds` (`relay/internal/contract`)

**Symptom.** `provePriceAfter` returned the price of a dropped round after `prove-round`.

**Cause.** `dropRounds` left `isAncestor` unchanged.

**Fix.** A proof counts only until the next call of `dropRounds`. `prove-round` proves a surviving round again.
