# SO233: an upgrade renews frozen replicas

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestEntriesMatchTheFingerprintsOfEarlierVersions` (`internal/feed`)

A regression of SO202 and SO205: 100 for 85. Null sizes and locked books were parsed differently, so they no longer matched the saved fingerprints, and an old replica showed a new order. A fingerprint again has the exact ask and the hash of a placeholder. That hash is kept apart from the sizes, so it shows no order.
