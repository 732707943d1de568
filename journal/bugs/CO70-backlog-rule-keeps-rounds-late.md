# CO70: the rule that ends a backlog kept every round late

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestBacklogEndsIfMembersDisagreeAboutTheSkip` (`internal/protocol/scenarios/recovery`)

**How it showed.** At a period of 1 s, with honest clocks up to 450 ms off, a short crash left every later round 0.27 s late, and none skipped. The simulator then showed it in 6 of 200 seeds, and in none without the rule.

**Cause.** The fix of [KP15](KP15-short-periods-miss-deadlines.md). Members disagreed about the round to skip. A tick of a later round counts for the earlier ones,
so two groups that skipped in turn started every round a period late, which triggered the rule again. The long simulator runs had not noticed it.

**Fix.** Both conditions only restrict that rule, so a member falls back to the earlier behavior.

- A member tries one skip per backlog. A timely round or a gap allows the next.
- It tries only if the clocks of a quorum are within T/2 of its own. Faulty members can fake that agreement, so the first condition stays.

**Wrong guess.** The first condition alone ended the tester's case. But with clocks 3 s off at a period of 2 s and two faulty members of seven, 40 seeds had 14 unpriced and 25 missed rounds, against 2 and 5 without the rule.
With both they have 2 and 5. In 15 such combinations of period, skew and attack, the rule now adds no unpriced round, and changes the misses in two: from 30 to 33, and from 108 to 113.

**Checks.** The tester's script passes in 12 of 12 runs; 9 of 12 had failed. `make long`, 12,000 seeds and 27,471 runs of the search passed.

**Cost.** Among skewed clocks, a backlog shrinks as slowly as before.

**Later.** [Overlapping rounds](../overlap.md) made the rule unnecessary, and it is deleted.
