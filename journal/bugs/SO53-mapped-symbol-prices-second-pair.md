# SO53: a mapped symbol also prices a second pair

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestMappedSymbolPricesNoOtherMarketByDefault` (`internal/feed`)

With `symbols.A-USD = {symbol = "B-USD", market = "A-USD"}`, real validators certified A's price for B-USD too. The check of SO24 compared only default symbols.

It now includes the stated ones, also of pairs that are excluded or not in use. The source does not price the second pair unless `symbols` lists it, and warns. As for SO24, the node still starts, because a committee change can add that pair. `1000SATSUSDT` still prices both SATS-USDT and 1000SATS-USDT, which agree.
