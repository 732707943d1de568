# SO121: an old replica between outliers counts as a new order

- **State:** fixed
- **Found by:** the property tests
- **Test:** `TestReplicaBetweenOutliersIsNoNewOrder` (`internal/feed`)

Seed 910787 was 666 bps off, and two seeds that had been attributed to KE3 had this cause or that of SO120. The end of an outlier restores the fingerprints of an earlier book, which lack the replicas seen since. A repetition is now dated by the fingerprints of all kept books. Shown in virtual time only.
