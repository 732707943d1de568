# KE8: vendors that freeze just before a sample outvote a move

- **State:** open, by an independent model-made [review](review-bounds-and-restarts.md). Two books that froze a second ago ignore a threefold fall at the right vendor, and the price is firm. The same input with an outlier is not healthy, and wide bounds would be right in both.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestKnownBooksThatHaveJustFrozenIgnoreAThreefoldFall`, `TestWildOutliersInOnePairLeaveBusyBooksPriced`

Supporters now need a new order since the dissent. Without the two exemptions, one vendor with wild outliers unprices the network.

**Same input:** two busy vendors between two orders, and a third that sends an outlier or flaps.

**Failed attempts.** Without the exemption for a jump in one pair, one wild vendor unprices two busy books (`TestWildOutliersInOnePairLeaveBusyBooksPriced`). Without those for reversals and repeated moves, the expected failure is gone, but one flapping vendor unprices a busy pair in 10 of 10 rounds (`TestOneFlappingVendorLeavesBusyPairsPriced`).

The account above precedes [interval fusion](interval-fusion.md), which the state describes.
