# SO204: dips that others miss in a freeze or a cache make the right vendor noisy

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDipsThatOthersMissMakeNoVendorNoisy` (`internal/feed`)

100 for 97 beside two frozen books. Any later order refuted a reversal, also one that ended a freeze, and any poll counted as an observation.

A quote now refutes nothing before the end of its last unusual silence, or of its source's. A poll counts only if it shows a change that is at most 1.25 s old, and not for a quote whose timestamp lags behind its source, unless that keeps event times. With a fast local clock, polls with timestamps therefore prove no noise. A cache without timestamps, or a freeze within a quote's usual silence, remains KE9.
