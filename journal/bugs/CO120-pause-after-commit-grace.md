# CO120: after a wait for a commit, a pause before the reveals unprices every pair

- **State:** partly fixed. If most pairs need members that are paused before their reveals, the round is `no_price` once its waits have used half a period less 4T.
- **Found by:** an independent tester (a model)
- **Test:** `TestCutoffOutlastsAPauseAfterThePairGrace`, and the expected failure `TestKnownCutoffEndsBeforeAPauseAfterExclusions` (`internal/protocol/scenarios/inclusion`)

**Symptom.** Of 10 members, one is stopped, one pauses before its commit, and two pause for 12 s before their reveals. All 60 pairs were `no_price`, against none at 4f00945.

**Cause.** The fix of CO100 subtracted every wait for commits from the cutoff, including the pair grace of KP7.

**Fix.** Only the wait after exclusions counts, and only as far as it and the cutoff exceed half a period and one unit. The tester's script passes.
The cutoff only grows, so no reveal that counted before is lost. It is still at most 5/12 of the period, whatever faulty members withhold.

**What remains.** The script's `--exclusions` case still fails: it needs 7.5 s for commits and 10 s for reveals. A paused member looks like a withholding one, and no member can tell
that all clocks are 15 s behind, so that wait would bring back CO100. CO100 is the worse bug: it misses every deadline with under a third faulty, and this case needs over a third stopped or paused.

**Cost.** The two waits can add up to 15.5 s instead of 15.3 s, and reach about that after fewer exclusions.

**Proof that no rule does better.** Take two runs at 30 s, in which the seal has waited 7.5 s for a commit. In A, the clocks are right, and two needed members pause for 12 s before their reveals.
In B, every clock is 15 s behind, and those members withhold their reveals. A common offset is in no message, so until those 12 s end, each other member has the same inputs in both runs.
To price A it must wait until 19.5 s after the sample. In B that is 4.5 s after the deadline. So each rule loses the prices of A or the deadline of B ([CO100](CO100-waits-add-up.md)).
A is beyond the budget. The cutoff is the latest one that keeps the deadline of B, which leaves 6.5 s here.

A [model-made review](../review-pacing-clock.md#the-proofs-of-assumptions) found that this proof holds in part: run B is beyond the budget too, so the proof shows a trade-off between two runs that no guarantee covers.

**With the [time budget](../time-budget.md)** the choice stays the same: the deadline wins. That entry has an option that would price this test's run, and why it was not built.
