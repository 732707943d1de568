# CO123: a slow member that no pair needs delays every round

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPairThatNeedsAStoppedMemberCausesNoWaitForOthers` (`internal/protocol/scenarios/inclusion`)

**Symptom.** With thin pairs, one stopped member, and a slow member of almost no weight, the price age was 3.2 s instead of 0.7 s, for no further price.

**Cause.** A pair that needed the stopped member started the pair grace for commits, although no wait brings in that report.

**Fix.** Only uncounted members that are connected, voting and ticking count. The tester's script passes with 0.7 s.
The wait only gets rarer, so progress is unaffected. Faulty members cannot change another member's connection or status, so they cannot remove the wait for a needed slow one.

Once a pair has needed a responsive member, any missing commit still gets the pair grace for 120 rounds, because commits do not show their pairs.
