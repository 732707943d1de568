# SO19: a unit prefix on the quote currency is applied in the wrong direction

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnitPrefixAppliesToTheCurrencyThatFollowsIt` (`internal/feed`)

`sources/unit_prefix_on_quote_currency` certified 0.015 for 150. The code assumed that a symbol starts with its base currency. The fix is that of [SO4](SO4-unit-prefix-with-market.md): a prefix belongs to the currency that follows it, and divides if that is the quote currency. It has no cost.
