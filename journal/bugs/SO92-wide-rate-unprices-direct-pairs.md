# SO92: the quote that stands for a rate without a price unprices direct books

- **State:** open, and worse. 9 of 15 reports are not firm, now also if the rate's other vendor is busy. The account below precedes [the sound price rules](../sound-price-rules.md).
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownNoisyAndFrozenVendorsOfARateUnpriceDirectBooks`

The rest of SO82. With wide books of the rate, 43 of 90 results had no price, and now none: a quote that is converted without a rate now includes that spread.

Beside a frozen second vendor, a noisy one still costs 31 of 90 results, and a drifting one 5 beside a quiet one. Each error is the input of SO70, a depeg that only one vendor shows, so that cost is kept.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
