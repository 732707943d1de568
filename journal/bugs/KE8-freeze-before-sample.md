# KE8: vendors that freeze just before a sample outvote a move

- **State:** [fixed](../wrong-firm-prices.md#a-crash-just-after-a-freeze-ke8). Two books that froze a second ago ignored a threefold fall at the right vendor, and the price was firm. A vendor whose errors were refuted within 4 minutes is still ignored, which is the assumption of [KE9](KE9-outvoted-vendor-ignored.md).
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestBooksThatHaveJustFrozenCoverAThreefoldFall`, `TestReversalsOfARightWideBookHideNoFallAfterAFreeze`, `TestWildOutlierInOnePairUnpricesBusyBooksOnlyUntilTheirNextOrders`

Supporters now need a new order since the dissent. Without the two exemptions, one vendor with wild outliers unprices the network.

**Same input:** two busy vendors between two orders, and a third that sends an outlier or flaps.

**Failed attempts.** Without the exemption for a jump in one pair, one wild vendor unprices two busy books (`TestWildOutliersInOnePairLeaveBusyBooksPriced`). Without those for reversals and repeated moves, the expected failure is gone, but one flapping vendor unprices a busy pair in 10 of 10 rounds (`TestOneFlappingVendorLeavesBusyPairsPriced`).

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
