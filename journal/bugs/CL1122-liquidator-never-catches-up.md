# CL1122: below a period of 1 s, the example liquidator never recovered from a skipped round

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestWaitForSkippedRoundsCausesNoFurtherWait` (`examples/liquidator/engine`)

**Symptom.** At 500 ms with 100 pairs without bounds, one pause left the engine processing every second round, with unknown last upper bounds. Such collateral then shielded any account.

**Cause.** The engine waited 1 s for its reads of the skipped rounds. That wait skipped another round, which outdated every read.

**Fix.** The engine waits only after a gap, and not if the wait of the previous round has timed out. The engines of both manuals have the same change, which no test of its own covers.
