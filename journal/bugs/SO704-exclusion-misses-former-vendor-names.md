# SO704: a policy's `[sources.gate]` did not apply to Gate's other sources

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestSharedExclusionAppliesToEverySpellingOfItsVendor` (`internal/feed`)

**Symptom.** A second source of Gate or HTX priced an excluded ticker, and 7 was firm for 1.

**Cause.** A vendor's former domain counted for its vote, but not for the policy's keys.

**Fix.** `hasVendorName`, which serves both, accepts either name.
