# KE8: vendors that freeze just before a sample outvote a move

- **State:** partly fixed. For one round, they still outvote a jump by a factor over 3, or a vendor that has flapped or shown the same move.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestBooksThatFreezeJustBeforeASampleDoNotOutvoteAFall`, `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`)

Supporters now need a new order since the dissent. Without the two exemptions, one vendor with wild outliers unprices the network.
