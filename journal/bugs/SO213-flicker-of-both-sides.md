# SO213: a wide book whose sides both flicker unprices quiet books

- **State:** open. The report has bounds around the market, but is not firm. See [the review of its proof](../review-source-limits.md#equal-inputs).
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownFlickerOfBothSidesUnpricesQuietBooks`

The cost of SO141, which release 4f00945 does not have. A fall of the bid by 50 bps and of the ask by 1 bp is also a real fall with a slower ask, beside two frozen books. No fix was tried, because a threshold for the slower side would restore that wrong price below it.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
