# CO100: with thin pairs and slow clocks, faulty members delay every round past its deadline

- **State:** fixed.
- **Found by:** an independent tester (a model), and by `oracle-sim search` with one honest member lacking a source
- **Test:** `TestWithheldRevealsOfMostPairsMissNoDeadlineWithSlowClocks`, `TestWaitsForCommitsAndRevealsDoNotAddUp`, `TestWaitsForCommitsAndRevealsMissNoDeadlineAtTheLargestSkew` (`internal/protocol/scenarios/inclusion`)

**Symptom.** At a period of 30 s, 9 of 31 members never commit, one withholds its reveal, and the clocks are 10 to 14 s behind. Rounds were served 34 s after they were due.

**Cause.** The price height waited half a period for reveals that most pairs need, which leaves nothing beside clocks 15 s behind.
Each such round also looks like an exclusion, so the next seal waited a quarter period more.

**Fix.** The cutoff is 5/12 of the period, which still outlasts a pause of 12 s. Together with the seal's wait after exclusions it is at most half a period and one unit ([CO120](CO120-pause-after-commit-grace.md)).
No voting rule changes. The cutoff stays above the grace interval, so a timely reveal counts. The tester's script passes, with rounds served after 26.9 s at most.

**What remains.** A needed member whose commit and reveal are both a quarter period late must count, and looks like a withholding one until they arrive. Those two waits and clocks 15 s behind fill the period.

**Cost.** If most pairs need members that pause for 12.5 to 15 s before their reveals, the round is now `no_price`; after a long wait for commits, from 7.8 s.

**Fix of the rest.** The seal, the cutoff and 4T for the votes now share half a period, whatever the seal waited for. A needed member that is a quarter period late with its commit then has 6.5 s for its reveal ([CO120](CO120-pause-after-commit-grace.md)).
