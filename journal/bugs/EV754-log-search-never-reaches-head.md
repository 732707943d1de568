# EV754: The search for events fell behind at 10 blocks per query

- **State:** fixed
- **Found by:** an independent tester (a model), in the first form of [version 2](../contracts-version-2.md)
- **Test:** `TestLimitsOfEventQueriesStopNeitherPricesNorTheSearch` (`relay/internal/relayer`)

**Symptom.** Its lag grew from 117 to 149 blocks in 30 s.

**Cause.** Each page repeated 8 blocks, and grew beyond the limit after each success.

**Fix.** Only the blocks before the head are repeated, and a page grows again only at the head.
