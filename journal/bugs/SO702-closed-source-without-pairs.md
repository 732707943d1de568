# SO702: a closed source without `pairs` let a token take a currency pair

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestClosedSourceWithoutPairsLeavesEveryPairUnconfirmed` (`internal/feed`)

**Symptom.** On a weekend, RON-USD went from `market_closed` to the token's firm 1.5.

**Cause.** A closed source counted only for the pairs that its settings name.

**Fix.** It counts for every pair that it may price.

**Cost.** While a source without `pairs` is closed, discovery confirms no symbol. The table names that source.
