# KE11: two wrong vendors, late vendors, dispersion and last trades

- **State:** assumption, checked by an independent model-made [review](../review-bounds-and-restarts.md). Dispersed venues are fixed. A healthy market gives the same input: two right vendors and a wrong one, or no move after the last trade.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestBoundsCoverDispersedVenues`, `TestKnownAmbiguousInputsSetAWrongPrice`, `TestKnownLastTradesMissALaterMove`

The first is the input of two right vendors and a wrong one. In the design review, a veto priced under 1% with one wrong vendor, and 5 to 16% of a dispersed crash.

Dispersed venues give the same input whichever of them has the true price. Vendors that are all late give that of a market that moves later, and old last trades that of a constant price. In the design review, requiring two trades within 60 s removed 27 wrong prices, and priced 60% of a healthy market.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
