# KE23: a start without history unprices quiet pairs

- **State:** assumption, checked by an independent model-made [review](../review-bounds-and-restarts.md). Books without an order since a first start are the same input as frozen ones, so the member abstains.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestKnownAmbiguousInputsUnpriceAHealthyPair`

It is the input of a pair that froze before the start.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
