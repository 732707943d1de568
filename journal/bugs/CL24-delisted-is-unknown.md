# CL24: History and watch called a delisted pair unknown

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHistoryOfADelistedPairIsDelisted` (`client`); `TestPairThatWasAddedAndRemovedIsDelistedInEveryCommand` (`internal/cli`)

**Symptom.** They printed `unknown_pair` where `oracle price --round` printed `delisted` (`clients/delisted_pair_is_unknown_in_history`).

**Cause.** They never searched for a delisting.

**Fix.** `GetPriceHistory`, `GetAverage` and `oracle watch` do. It costs one request per endpoint and term, only for an unlisted pair.
