# CO120: after a wait for a commit, a pause before the reveals unprices every pair

- **State:** partly fixed. For 120 rounds after most pairs have needed absent members, a round that waits for one commit is `no_price` if members that most pairs need then pause for over 7.8 s before their reveals (at a period of 30 s).
- **Found by:** an independent tester (a model)
- **Test:** `TestCutoffOutlastsAPauseAfterThePairGrace`, and the expected failure `TestKnownCutoffEndsBeforeAPauseAfterExclusions` (`internal/faulttest/sim`)

**Symptom.** Of 10 members, one is stopped, one pauses before its commit, and two pause for 12 s before their reveals. All 60 pairs were `no_price`, against none at 4f00945.

**Cause.** The fix of CO100 subtracted every wait for commits from the cutoff, including the pair grace of KP7.

**Fix.** Only the wait after exclusions counts, and only as far as it and the cutoff exceed half a period and one unit. The tester's script passes.
The cutoff only grows, so no reveal that counted before is lost. It is still at most 5/12 of the period, whatever faulty members withhold.

**What remains.** The script's `--exclusions` case still fails: it needs 7.5 s for commits and 10 s for reveals. A paused member looks like a withholding one, and no member can tell
that all clocks are 15 s behind, so that wait would bring back CO100. CO100 is the worse bug: it misses every deadline with under a third faulty, and this case needs over a third stopped or paused.

**Cost.** The two waits can add up to 15.5 s instead of 15.3 s, and reach about that after fewer exclusions.
