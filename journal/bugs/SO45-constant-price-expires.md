# SO45: a constant price that is not near 1 expires after 10 minutes

- **State:** fixed, as far as KE5 allows. Such a pair needs an entry in `pegged_pairs`
- **Found by:** an independent tester (a model)
- **Test:** `TestConstantPriceOfAPeggedPairDoesNotExpire`, `TestConstantPriceWithGrowingSizesExpires` (`internal/feed`)

USDT-AED at 3.6725 with busy sizes lost its price; a second tester reported it as SO75. It is the input of KE5b, where every vendor has frozen the price and not the sizes, so it is the cost of that fix. Pairs within 1% of 1 are exempt by default, and the setting is an upgrade step.
