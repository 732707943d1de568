# SO282: a lying third beside a few abstentions leaves no usable bounds

- **State:** open. A report that neither estimates nor objects needs a new signed format. Omitting the reach to a quorum's estimates beside a quorum of narrow bounds was not tried. [One variant](../sound-price-rules.md#not-fixed) was measured and not merged. [The equal inputs](../source-limits.md#equal-inputs) show why the present reveals allow no narrower bounds in the worst case.
- **Found by:** the lab, on real processes
- **Test:** `TestFaultyThirdBesideAbstentionsEqualsAFrozenPriceOfMisledMembers`; expected failure: `TestKnownFaultyThirdBesideAnAbstentionLeavesNoUsableBounds` (`chain`)

Each validator has three of ten vendors, three vendors freeze, and a third of the members report the frozen prices. An honest member with two frozen vendors abstains.
The honest estimates are then no quorum, and each certified bound reaches the estimates of a quorum. After a fall of 30%, the upper bound is still the frozen price.
With 16 validators, 19.6% of the results were firm and 25.8% bounded, and the engine liquidated 560 accounts of 200,000. The vote had priced every pair, since the liars completed its quorum and lost its median.

With five vendors each, no honest member abstains: 32 rounds of the same faults were all firm.

The worst case is unchanged: under the vote, the same third removed every price by abstaining. That rule of the bounds exists because
[a member with wide bounds now gives an estimate](../interval-fusion.md#a-frozen-price-must-still-take-a-third-of-the-weight), and would otherwise complete the quorum for a frozen price.

One fix was considered, and not built: omit that reach if the members whose own bounds are within the tolerance are a quorum. Those are about the members that reported
under the vote, so a frozen price would take as many misled members as then. It does not help against liars who abstain or report wide bounds.
