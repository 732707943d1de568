# CO130: three waits added up, and the round missed its deadline

- **State:** fixed while a quorum runs. With clocks 15 s behind, a round is late if no quorum runs from its seal until 1 s before its deadline.
- **Found by:** an independent tester (a model)
- **Test:** `TestPairGraceForRevealsEndsAtTheCutoff`, `TestPairGraceAndCutoffMissNoDeadlineAtTheLargestSkew`, and the expected failure `TestKnownPairGraceAndCutoffMissTheDeadlineAtTheLargestSkew` (`internal/protocol/scenarios/inclusion`)

**Symptom.** `three_waits_miss_deadline`: 10 honest members have thin pairs and clocks 12 s behind, at a period of 30 s. One pauses before its commit, and three for 12 to 16 s before their reveals. The round was served 30.8 s after it was due.

**Cause.** The cutoff applied only until most pairs had enough reveals, and the pair grace for the others began then. Since [CO120](CO120-pause-after-commit-grace.md), the pair grace for commits does not shorten the cutoff, so the waits were 3 + 12 + 3 s.

**Fix.** The pair grace for reveals ends at the cutoff. No voting rule changes, and the grace interval is as long as before, so a timely reveal counts.
The tester's script passes, with 29.1 s in both rounds. With `--skew 15` it fails, with 33.0 s. Both ran on a loaded machine.

**Cost.** A minority of the pairs is `no_price` if it needs a reveal that arrives after the cutoff, as most pairs already were. The two remaining waits can still fill the period with slower clocks ([CO100](CO100-waits-add-up.md)).

**Later.** One limit covers all waits. With clocks 15 s behind and pauses of 9 to 10.2 s, the round was served after 30.6 to 31.0 s, and is now on time.
In the expected failure, 4 of 10 members are paused from the seal until 0.4 s after the deadline. That is an outage, in which invariant 9 forbids a publication.
