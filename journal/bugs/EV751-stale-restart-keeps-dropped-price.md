# EV751: A stale restart could not void a dropped price

- **State:** fixed
- **Found by:** an independent tester (a model), in the first form of [version 2](../contracts-version-2.md)
- **Test:** `TestStaleRestartVoidsTheResultsAndTheProofsOfDroppedRounds` (`relay/internal/contract`)

**Symptom.** After a second halt, the adapter served a dropped round until `--max-age`.

**Cause.** `submitHistory` checked the age first.

**Fix.** A stale header with a proof of the truncation voids the results once, and leaves the tip.
