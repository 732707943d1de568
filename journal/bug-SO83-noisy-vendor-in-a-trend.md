# SO83: a noisy vendor with wide books, or in a trend, unprices books with few orders

- **State:** partly fixed. In a trend, a noisy vendor still unprices pairs whose books have an order only every few seconds
- **Found by:** an independent tester (a model)
- **Test:** `TestNoisyVendorLeavesBooksWithFewOrdersPriced`, `TestKnownNoisyVendorUnpricesBooksWithFewOrdersInATrend` (`internal/feed`)

The rule of SO80 no longer needs to exclude wide books, which fixes that half. In a trend, only the reversals since the healthy book's last move count. Counting earlier ones would call a vendor noisy that merely leads a swinging market (SO40). No other fix was tried.
