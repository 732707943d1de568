# SO83: a noisy vendor with wide books, or in a trend, unprices books with few orders

- **State:** open, and worse. Beside a noisy vendor, 227 of 260 reports are not firm in a calm market, and 125 of 130 in a trend. The account below precedes [the sound price rules](../sound-price-rules.md).
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownNoisyVendorUnpricesBooksWithFewOrdersInATrend`

The rule of SO80 no longer needs to exclude wide books, which fixes that half. In a trend, only the reversals since the healthy book's last move count. Counting earlier ones would call a vendor noisy that merely leads a swinging market (SO40). No other fix was tried.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.

## The share of bounded results

With noise of 1 to 3% in every quote of one vendor, a quiet book covers that vendor's earlier books on both sides, so its bounds are about 6% apart, just over the 5% that count as bounded.
Shares of bounded results for 120 members at real update rates (`noise_real` of [the measurement](../variants/rule-costs.patch), seeds 997001 to 997003). No run had a wrong price or bound.

| Rule | The same three vendors | The same five |
|---|--:|--:|
| Before [the fix of SO607](SO607-outlier-erases-a-crash.md#frequent-outliers) | 79.2% | 87.8% |
| **With it** | 74.1% | 83.6% |
| Omit earlier books within the range of four refuted reversals, none of which was near the market | 78.6% | 87.0% |
| [The same for both sides, and for the book before an unconfirmed step](../variants/omit-refuted-noise.patch) | 83.2% | 92.9% |
| Never cover a reversed move, which is SO607 | 85.5% | Not run |

None was merged. A noisy vendor may recover as the others freeze, show a fall, and then send an outlier. That is the same input, and the bounds of each option would miss it. Any earlier book can thus be the last right one.
If each member draws five of ten vendors, 99.3% were bounded before that fix.
