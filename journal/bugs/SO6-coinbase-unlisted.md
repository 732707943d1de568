# SO6: unlisted products remove all Coinbase quotes

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnlistedProductsDelayNoListedOne`, `TestAddingUnlistedProductsWithdrawsNoQuote`, `TestConnectionWithoutQuotesReplacesNoWorkingOne` (`internal/feed/stream`)

Coinbase refuses a whole request for one unlisted product, so each request revealed one rejection. `sources/coinbase_unlisted_products_delay_all_quotes` had no price for 144 s. In `sources/coinbase_renewal_drops_healthy_connection`, a connection without any quote replaced a healthy one after a minute.

Symbols that are likely listed now have their own requests: those that the status channel shows trading, that the previous connection quoted, or that preceded the rejected one in a request. A wrong guess only costs the former behavior. A new connection that lacks most quotes is dialed again.

Subscribing only to the products of the status channel was rejected, because a late or incomplete status would then remove quotes. Halving refused requests needs more of them than there are unlisted products.

The first tests passed without the fix, because the market simulator refuses single products. They now use a proxy that refuses the request.

Cost: one more request per pass.
