# ST852: each pruned archive made the API rebuild its index of all terms

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead on 0.3.0
- **Test:** `TestTermIndexOutlastsThePruningOfRoundsThatItCovers` (`internal/api`)

**Symptom.** With 600 handovers, the first `/v1/handovers` after each pruning took about 5 s.

**Cause.** `loadIndex` dropped the index at any change of the store's first height.

**Fix.** The index stays if it covers the pruned rounds, and hides the delistings among them. The first request after a start still builds it.
