# SO24: two pairs read one symbol

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSymbolThatSpellsTwoMarketsPricesOnlyAStatedOne` (`internal/feed`)

In `two_pairs_share_one_symbol`, ARB-USD and AR-BUSD both read `ARBUSD`, and 25 was certified for 0.5. A source now prices neither, unless `symbols` lists one, and warns.

Refusing to start was rejected, because a committee change can add the second pair to a running node. A vendor's market that is no pair of the network cannot be seen this way, and needs `exclude_pairs` like any ticker that means another asset.
