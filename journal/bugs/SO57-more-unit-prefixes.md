# SO57: the unit prefixes 10K, 10M, 1B and M are read as one unit

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestSymbolWithAnAmbiguousUnitIsRefused` (`internal/feed`)

With `market` set, real validators certified the price of a `10K` symbol unscaled. The pattern of ambiguous units knew only 1K, 1M, K and powers of ten.

These prefixes, and any other number directly before a currency, now require `unit_multiplier`. They are refused and not inferred, because M can also mean a thousandth. `TestUnitPrefixAppliesToTheCurrencyThatFollowsIt` checks that `tBTCUSD`, `B-BTC_USDT` and `EURUSDm` are still accepted.
