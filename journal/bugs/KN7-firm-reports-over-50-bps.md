# KN7: firm reports are over 50 bps off without a vendor fault

- **State:** open. The true price of a thin pair jumps after the final poll.
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** The expected failure `TestKnownJumpAfterTheFinalPollEqualsACalmMarket` (`internal/feed`)

**Symptom.** In healthy simulations, one validator's firm reports were up to 63 bps off, and 77 bps with last trades. One of 7,262 certified prices was 54 bps off in a mass pause, before interval fusion.

**Cause.** [The reports](../sound-price-rules.md#not-fixed) of books were right at their final poll, 200 ms earlier, and a thin pair had jumped since. The errors of last trades are KE11.

A run of 120 validators with 4,000 polled pairs then had 3 wrong firm prices in 280,000: 51, 71 and 50 bps, in rounds 25, 41 and 59 (seed 6103, genesis time 1799588770).
In exactly those rounds, the true price of a thin pair jumps by 53, 72 and 49 bps, at 220, 150 and 250 ms before the round's time. The quotes were 280 ms old. Only two other jumps in that window exceed 42 bps.
The earlier error of 54 bps was not replayed.

**Attempts.** None beyond the trace. Any pair can jump after its last observation, so bounds that allow for it would leave no polled pair firm. A stream shortens that time to its delay. The error of 95 bps with 4,000 polled books is SO303.

The test has both runs. Their inputs are equal, and the calm one must be firm, so no rule of one validator can fix the other. Only bounds on every pair in every round would be right in both.

**No fix is possible** (a model's proof, not reviewed). Take any run in which a member reports a finite upper bound U, and let d > 0 be the time that the vendors' news needs to reach any member.
Build a second run that is equal until d/2 before the sample, when the true price jumps to 1.01 U. No member's input differs before its sample, so the report is the same, and misses by over 50 bps.
The lower bound is symmetric. So every finite bound is wrong in some run without a fault, and only a report without bounds in every round is right in all. A margin just moves the size of the jump, and one of 50 bps leaves no firm price.
Sampling later moves the window with it. In both runs, the report was right at the instant that its evidence age states.
