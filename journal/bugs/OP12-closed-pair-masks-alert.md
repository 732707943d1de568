# OP12: a locally closed pair hides an unpriced open pair from the alert

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `deploy/alerts_test.yml`; `TestClosedPairHidesNoOpenOne` (`internal/feed`)

In `operator/closed_pair_masks_unpriced_alert`, the rule subtracted the sizes of two different sets. A validator now exports their difference, `oracle_no_price_open_pairs`.

A gauge for each closed pair was rejected, because it would show an abstention of the sealed report.
