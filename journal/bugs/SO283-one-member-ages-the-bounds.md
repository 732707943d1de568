# SO283: one member could age the certified bounds

- **State:** partly fixed. Faulty members can no longer remove a firm price, but they can raise its evidence age up to 4 minutes.
- **Found by:** reading the aggregation, while fixing [three wrong firm prices](../wrong-firm-prices.md)
- **Test:** `TestFaultyMembersCannotAgeBoundsBeyondAFirmPrice`, `TestOldReportsSupportBoundsUnlessAMajorityIsRecent` (`chain`); expected failure: `TestKnownOneMemberAgesRecentBounds` (`chain`)

A bound is the narrowest one that a majority supports, so its supporters are a bare majority, and its age is that of the oldest. One member of 120 that reported
exact bounds with an age of an hour made every pair `too_uncertain`, and its bounds too old for a liquidation. No simulated attacker had tried that: all reported the age zero.

| Option | Result |
|---|---|
| Date the bounds by all reports, not only by their supporters | Recent reports that contradict a bound make it look recent |
| Choose the age first, as that of a quorum, and then the bounds among those reports | A third with the age zero and no bounds is then needed for the majority, and removes the bounds |
| The least age whose bounds are within the tolerance | A third can widen every bound up to the tolerance |
| If a majority is recent enough for a firm price, ignore the older reports | Chosen. An honest majority with firm reports now always gives bounds that are recent and within its own |

The first three were rejected on paper. A reader that asks for a lower evidence age than 4 minutes can still be refused its price by one member.
A model-made [review](../review-vendors-and-codings.md#so283-cannot-be-closed-without-a-loss) shows that an honest majority gives the same input, so every further fix widens a bound or loses a firm price.
A second reader accepts that proof for its input only. In the ordinary attack all honest reports are recent, and a slightly wider bound would have a recent age. That is a trade-off and no impossibility, so the bug stays open.
