# SO9b: `min_interval` extends a quote's life without limit

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestMinIntervalExtendsNoAgeLimit` (`internal/feed`)

`sources/min_interval_extends_quote_age` certified a price that was 80 s old. Both the age limit of a response and the window of a change grew with `min_interval`.

Without `max_age`, a response now counts for 30 s at most, and `min_interval` raises the window to 2 minutes at most. At long periods, an overdue sample polls every 10 s, so that it stays within the limit.

`TestCachedAggregatorIsPricedWithinItsAge` required a price from a response of 60 s without `max_age`. It now requires no price in exactly those samples.

Cost: a source whose `min_interval` exceeds 30 s votes only after each poll, unless it has `max_age`.
