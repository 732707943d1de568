# SO604: one wrong vendor of a rate hid a depeg from frozen direct books

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestOneWrongVendorOfARateHidesNoDepeg` (`internal/feed`)

DAI-USD stayed firm at 1 for a market of 0.9.

Any one current book of a rate refuted its move. That refutation is deleted (rule 1c). Beside a noisy one of only two vendors of a rate, 9 of 15 reports of quiet direct books are no longer firm (SO92).

[The sound price rules](../sound-price-rules.md) have the measured costs.
