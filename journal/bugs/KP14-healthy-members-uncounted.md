# KP14: on machines, healthy members go uncounted

- **State:** partly fixed. During a rolling upgrade or on a saturated core, a healthy member's report can still be left out. At 30 s and 400 pairs, a stall of up to 1 s costs a price in at most one round of 120.
- **Found by:** `oracle-check` on 168 machines, run by a model
- **Test:** `TestShortProcessStallsUnpriceAThinPairAtMostOnce`, and the expected failure `TestKnownShortProcessStallExcludesAMember` (`internal/protocol/scenarios/inclusion`)

**Symptom.** `inclusion` failed in all four runs on machines. That failure was not reproduced. In the simulator, a pause of 500 ms at the sample time excludes a member, which only models the hypothesis below.

**Cause.** Not traced on machines. The hypothesis is a scheduling delay longer than the grace interval for commits.

**Attempts.** cf3de2d and 5b8022b did not end it; see [final-check.md](../final-check.md). A minimum grace of 2 s failed at least six tests, and a faulty member could impose it at every height.

**Fix of the lost prices.** Most failures of `inclusion` were single pairs whose quorum needed an entry that was 0.25 to 1.6 s late. The pair grace of [KP7](KP7-minority-of-pairs-unpriced.md) waits for those.
With a stall of 500 ms in each of 6 simulated rounds, a thin pair lacked a price in all, and now in at most one. It has not run on machines.

**What remains.** A late report that no pair has needed is still left out. Giving every missing commit the 1 s made the expected failure pass, but failed 14 tests of `replica`, most of them on the duration or the steps of a height.
Any one faulty member could then add 1 s to every round, for no further price.

**Proof for the simulated stall.** A member that is paused across its sample sends what a faulty one sends that ticks and never commits: nothing. Any wait for the first is a wait that the second imposes on every round.
So a stall beyond the grace interval counts against the budget, as an assumption. The observation on machines stays untraced.

A [model-made review](../review-pacing-clock.md#the-proofs-of-assumptions) found that this proof does not hold, because a rule with memory need not wait in every round. The stall is outside the guarantee only because a paused member is not timely.
