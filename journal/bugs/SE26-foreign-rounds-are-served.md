# SE26: rounds of another network were served

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRoundOfAnotherNetworkIsDamageAndNoFork` (`internal/store`)

`operator/foreign_rounds_are_served`: a rehearsal's round file in a gateway's directory gave that network's prices.

**Cause.** Only the newest round's network ID was checked.

**Fix.** Every read checks it. An older foreign record counts as damage and is repaired. A newest one still prevents the start.
