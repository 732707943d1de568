# SO754: beside frozen vendors, the slow polls of the right one got no drift

- **State:** fixed
- **Found by:** a review of the new rules (a model), on the real programs
- **Test:** `TestBoundsContinueTheFallOfTheOnlyVendorThatIsNotFrozen` (`internal/feed`)

The bounds missed a long fall by 121 bps.

The drift of SC1 needed two vendors. A quote that is widened to a contradicting book now also covers that book's own drift, up to 3%. Without that limit, noise beside a lag of 20 s gave an upper bound of 400 for 100.

[The sound price rules](../sound-price-rules.md) have the measured costs.
