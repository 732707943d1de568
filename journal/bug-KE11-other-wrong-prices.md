# KE11: two wrong vendors, late vendors, dispersion and last trades

- **State:** open. Two active vendors that are wrong together set the price; dispersed venues and last trades can be over 50 bps off.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestAmbiguousInputsSetNoWrongPrice`, `TestKnownMedianOfDispersedVenuesIsOver50BpsOff`, `TestKnownLastTradesMissALaterMove` (`internal/feed`)

The first is the input of two right vendors and a wrong one. In the design review, a veto priced under 1% with one wrong vendor, and 5 to 16% of a dispersed crash.

Dispersed venues give the same input whichever of them has the true price. Vendors that are all late give that of a market that moves later, and old last trades that of a constant price. In the design review, requiring two trades within 60 s removed 27 wrong prices, and priced 60% of a healthy market.
