# SO752: beside a closed source, discovery excluded nothing in a conflict

- **State:** fixed
- **Found by:** an independent tester (a model), who reviewed the fix of SO700
- **Test:** `TestClosedSourceWithoutPairsLeavesEveryPairUnconfirmed`, `TestGroupsOfDiscovery` (`internal/feed`)

**Symptom.** On a weekend, two vendors against two were flagged and not excluded, so the asset with the default symbols stayed firm.

**Cause.** The fixes of SO700 and SO702 together. I had taken unchanged entries for safe, but they can be the wrong price that discovery exists to remove.

**Fix.** A conflict without a winner always excludes its vendors, and also two or more vendors without a quote. Closed sources are not read, and keep their entries.
