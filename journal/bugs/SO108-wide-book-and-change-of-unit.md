# SO108: an active book that is too wide to vote disputes no change of unit

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWideBookDisputesAChangeOfUnit` (`internal/feed`)

100,000 for 100, after two vendors had changed their unit. The list of active states lacked `wide_spread`, which now counts with a change in the last 4 minutes.
