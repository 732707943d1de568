# Replaced tests of the lab, the check and the example engine

| Test | Change | Covered by |
|---|---|---|
| `TestAuditCountsErrorsBeyondTheTolerance`, "unpriced is not missed" | It asserted the bug | "missed without a price", and `TestInsolventAccountIsMissedInEachRoundWithoutAUsableResult` |
| The devnet's line in `test/operations` | It required 400 of 400 prices, which needed `widen_thin_pairs`. It now requires 400 bounded results, and 390 firm ones | The same test |
