# SO607: one outlier erased a crash that the validators had already seen

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestOutlierErasesNoEarlierMoveOfItsVendor`, `TestFrequentOutliersBesideFrozenVendorsHideNoMove`, `TestOutlierThatUndoesAMoveDoesNotHideIt` (`internal/feed`)

Two vendors froze, and the third showed a fall of 20% and then an outlier. 314.31 was firm for 251.16.

Quotes were widened only toward the present book of the other vendor. They now cover its earlier moves too, without single spikes (rule 1b).

[The sound price rules](../sound-price-rules.md) have the costs of that rule.

## Frequent outliers

`TestBoundsContainTheMarketUnderCombinedFaults` still found missed bounds, 2 in 124,346 reports (seeds 2000 to 17999). The guess had been that a right book looks like a spike. Those two and the pinned seed 1758 had another cause.
A quote covered the other vendor's earlier books only by their distance from its book at the quote's date. That book was an outlier (1758), or the date was that of the quote's own outlier (2976, 5046).
The rules already distrusted such a date for the present book, and now do so for the earlier ones: a quote that covers the one entirely covers the others too.

Firm / bounded shares in percent, for 120 members that share three vendors, at real update rates (seeds 997001 to 997003, [the measurement](../variants/rule-costs.patch)):

| Scenario | Before | After | With the last spike |
|---|---|---|---|
| A crash | 85.9 / 99.8 | The same | The same |
| One vendor 3% wrong | 63.1 / 99.3 | The same | The same |
| 5% outliers by 10 | 79.1 / 95.8 | The same | The same |
| 5% outliers by 1.5 | 78.4 / 95.2 | The same | 77.4 / 94.0 |
| 5% outliers by 1.02 | Not run | 78.4 / 99.7 | 77.4 / 99.7 |
| Noise of 1 to 3% in every quote | 19.6 / 79.2 | 19.6 / 74.1 | 19.6 / 73.5 |

## The last spike

On 12,000 new seeds (from 20000), 1 of 93,154 reports missed the market, and it was firm: the right vendor showed a fall of 3% in one book, and then an outlier of 3% upward. The code before this fix has it too.
A single outlier beside quiet books is the same input.

| Option | Result |
|---|---|
| Cover every spike of up to 4% until the quiet books' next orders | Fixes that seed. 71.7% are firm beside outliers by 1.02, and two tests of firm prices fail |
| **Cover a spike of up to a factor of 3 until its vendor's next order** | Fixes that seed, at the costs above |

The second option was chosen, because the vendor's next order ends its cost, and a wrong firm price outweighs a point of firm ones.
On new seeds (1000201 and 1000202), firm / bounded shares fell from 81.27 / 97.05 to 81.00 / 96.65 beside 5% outliers by 1.5, and from 26.35 / 82.58 to 26.32 / 82.23 beside noise.
They did not change in a healthy market, in a crash, or beside outliers by 10.

**Changed tests.** The model of a safe price in `TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced` had this bug: it trusted quiet books after a vendor's return from a jump. It now requires their orders until that vendor's next one.
Beside 50% outliers, that explains all 18 abstentions at narrow spreads, and the limit of 5 stays. The bounds of the expected failures in that case rose with the cost:
from 678 to 693 of 1,600 reports at narrow spreads, and from 775 to 831 at real ones. The shares without a safe price rose from 41.9% to 43.3%, and from 47.6% to 51.7%.
In `TestReplayOfTheDepegRecording`, 22 more of 17,277 samples of USDC have no firm price, all while it is depegged. The limit on their share without a safe price rose from 8% to 8.1%, and the floor of their firm share fell from 92% to 91.7%.
