# SO274: a flicker near the price unprices quiet books

- **State:** open. The report has bounds around the market, but is not firm. See [the review of its proof](../review-source-limits.md#equal-inputs).
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownFlickerNearThePriceUnpricesQuietBooks`

**Symptom.** Two books at 100 have an order every 15 s. The spread of a third flickers around 99.72, and is 2 bps for 0.2 s in every 20 s. All its books accept 100, but no round has a price. The fix of SO251 caused it.

**Cause.** The narrow book fails `hasEvictedBooksOverlapping`, and `isNearMidpointsOf` now allows only 21 bps.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
