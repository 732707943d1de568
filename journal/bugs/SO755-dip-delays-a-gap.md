# SO755: a real dip in one pair delayed the price of every other pair after a gap

- **State:** fixed
- **Found by:** a review of the new rules (a model), on the real programs. No release had it
- **Test:** `TestSmallDipDelaysNoPriceAfterALargeGap` (`internal/feed`)

After a dip of 70 bps elsewhere, a fall of 20% at all five vendors kept its old upper bound for two orders.

Any outlier made every step of its source doubtful. Only steps up to the cube of its largest recent outlier are now.

[The sound price rules](../sound-price-rules.md) have the measured costs.
