# SO83: a noisy vendor with wide books, or in a trend, unprices books with few orders

- **State:** open, and worse. Beside a noisy vendor, 227 of 260 reports are not firm in a calm market, and 125 of 130 in a trend. The account below precedes [the sound price rules](../sound-price-rules.md).
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownNoisyVendorUnpricesBooksWithFewOrdersInATrend`

The rule of SO80 no longer needs to exclude wide books, which fixes that half. In a trend, only the reversals since the healthy book's last move count. Counting earlier ones would call a vendor noisy that merely leads a swinging market (SO40). No other fix was tried.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
