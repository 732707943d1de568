# SO607: one outlier erased a crash that the validators had already seen

- **State:** partly fixed. Frequent outliers of the only vendor that is not frozen can still hide a move from the bounds, in 7 of 124,290 random reports.
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestOutlierErasesNoEarlierMoveOfItsVendor`, and the expected failure `TestKnownFrequentOutliersBesideFrozenVendorsHideAMove` (`internal/feed`)

Two vendors froze, and the third showed a fall of 20% and then an outlier. 314.31 was firm for 251.16.

Quotes were widened only toward the present book of the other vendor. They now cover its earlier moves too, without single spikes (rule 1b).

**What stays open.** If the only vendor that follows the market sends frequent outliers, its one right book can look like the spike, or three equal outliers like a move. On 16,000 new seeds of `TestBoundsContainTheMarketUnderCombinedFaults`, with outliers in 5% or 20% of the quotes, 7 of 124,290 reports had bounds that missed the market. None was firm, and they were not traced one by one. Covering every spike should close it, but left 89% of the results bounded instead of 96% in the prototype.

[The sound price rules](../sound-price-rules.md) have the measured costs.
