# KP14: on machines, healthy members go uncounted

- **State:** open. During a rolling upgrade or on a saturated core, a healthy member's report can be left out, also at a period of 30 s.
- **Found by:** `oracle-check` on 168 machines, run by a model
- **Test:** `TestKnownShortProcessStallExcludesAMember` (`internal/faulttest/sim`)

**Symptom.** `inclusion` failed in all four runs on machines. That failure was not reproduced. In the simulator, a pause of 500 ms at the sample time excludes a member, which only models the hypothesis below.

**Cause.** Not traced on machines. The hypothesis is a scheduling delay longer than the grace interval for commits.

**Attempts.** cf3de2d and 5b8022b did not end it; see [final-check.md](final-check.md). A minimum grace of 2 s failed at least six tests, and a faulty member could impose it at every height. There was no time for a further attempt in the last round.
