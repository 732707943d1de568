# US604: a critical alert was always active on a healthy network, without a `pair` label

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `deploy/alerts_test.yml`, `TestGatewayExportsUnpricedPairs` (`internal/gateway`)

**Symptom.** A few thin pairs lack a firm price in every round, so `OraclePairsUnpriced` never cleared on a validator, and a silence for it also hid the loss of every price.

**Cause.** The rule was a count, which predates bounds.

**Fix.** The critical alert names each pair that has neither a price nor both bounds, by the new gauge `oracle_pair_unbounded`. A pair that has had no firm price for 15 minutes raises the warning `OraclePairNotFirm`.
