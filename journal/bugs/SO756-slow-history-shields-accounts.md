# SO756: slow history kept the example engine from ever learning a last bound

- **State:** fixed. No release had it
- **Found by:** an independent tester (a model), who attacked the fix of [SO601](SO601-restarted-engine-loses-last-bound.md)
- **Test:** `TestLastUpperBoundIncludesSkippedRounds` (`examples/liquidator/engine`)

**Symptom.** The engine skipped one round, and its endpoint took 1.2 s for history. No account with collateral in a pair without bounds was liquidated again.

**Cause.** The engine canceled the read after its wait of 1 s. The manuals' engines let it run, but had a related flaw: the rounds that passed during a search counted as missed, so a search that took longer than a period never caught up.

**Fix.** The read continues in the background, and the command logs each pair that still waits for it. All three engines now remember from which round on they have seen every one, and search only up to there.
