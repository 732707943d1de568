# KE8: vendors that freeze just before a sample outvote a move

- **State:** partly fixed. For one round, they still outvote a jump by a factor over 3, or a vendor that has flapped or shown the same move.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestBooksThatFreezeJustBeforeASampleDoNotOutvoteAFall`, `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`)

Supporters now need a new order since the dissent. Without the two exemptions, one vendor with wild outliers unprices the network.

**Same input:** two busy vendors between two orders, and a third that sends an outlier or flaps.

**Failed attempts.** Without the exemption for a jump in one pair, one wild vendor unprices two busy books (`TestWildOutliersInOnePairLeaveBusyBooksPriced`). Without those for reversals and repeated moves, the expected failure is gone, but one flapping vendor unprices a busy pair in 10 of 10 rounds (`TestOneFlappingVendorLeavesBusyPairsPriced`).
