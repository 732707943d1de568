# KE23: a start without history unprices quiet pairs

- **State:** no fix possible. A pair has no price until two vendors show a new order.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestAmbiguousInputsLeaveAHealthyPairPriced` (`internal/feed`)

It is the input of a pair that froze before the start.
