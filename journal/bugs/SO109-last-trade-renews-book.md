# SO109: a fallback to the last trade renews a frozen book

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLastTradeRenewsNoFrozenBook` (`internal/feed`)

100 for 80. The last trade lay inside the spread, so it looked like a better bid. A switch between a book and a single price is no longer an order.
