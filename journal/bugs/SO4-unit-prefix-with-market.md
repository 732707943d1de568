# SO4: a unit prefix is ignored if the symbol needs `market`

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnitPrefixAppliesToTheCurrencyThatFollowsIt`, `TestSymbolWithAnAmbiguousUnitIsRefused` (`internal/feed`)

`sources/unit_prefix_ignored_with_market` certified 0.05 for 0.00005. The prefix was looked for only before the exact spelling of `symbol_format`, and any other symbol got the multiplier 1.

`units.go` now looks for the prefix before each currency of the market. What remains of the symbol is searched for something that looks like a unit, which is refused without `unit_multiplier`.

The first version read `SHIB1000USDT` as a price in thousands of USDT, which its own test caught. A prefix must now start a word. Refusing every symbol with a further digit was rejected, because numeric IDs such as `1027` are ordinary.

Cost: a configuration with an ambiguous symbol, also the numeric ID `1000`, does not start until it states the multiplier.
