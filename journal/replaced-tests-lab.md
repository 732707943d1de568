# Replaced tests of the lab, the check and the example engine

| Test | Change | Covered by |
|---|---|---|
| `TestAuditCountsErrorsBeyondTheTolerance`, "unpriced is not missed" | It asserted the bug | "missed without a price", and `TestInsolventAccountIsMissedInEachRoundWithoutAUsableResult` |
| The devnet's line in `test/operations` | It required 400 of 400 prices, which needed `widen_thin_pairs`. It now requires 400 bounded results, and 390 firm ones | The same test |

## Changed limits and judges

An independent model-made [review](review-bounds-and-restarts.md) has compared the scenarios and both judges with those of 9cdf2d5.

| Where | Change | Verdict |
|---|---|---|
| `bench-streams`, `market-streams`, `production-streams`, and the check's `coverage`, `warm-up` and `cold-start` | The limit on missing prices applies at a tolerance of 100 bps. In the scenarios, 10% may lack a firm price | Comparable, because the deleted `widen_thin_pairs` allowed errors of 94 bps |
| `market-streams` | `missed_liquidations` is 200 instead of 0, and 0 at 200 bps | Weaker. The engine now waits until an account is insolvent at its bounds |
| `market-stream-faults` | `avoidable_no_price_fraction` is dropped, and `no_price_fraction` is 2.5% instead of 1%. The limit at 100 bps is 0.1% | Weaker for firm prices, and stricter at the former tolerance |
| `market-manual` | 33% may lack a firm price instead of 4%, and 96% must be bounded. No price may be 50 bps off, instead of 200 | Stricter on errors, and as strict on usable results |
| `rotate-kill-all` | Each kill has its own attempt at the handover, instead of one round for all | The same faults and limits. The fence does not resume the round |
| The lab's inclusion | A member that freezes the announced union is a witness only if no waiting member lacks the entry | Right: such a member never freezes all that it has received |
| The check's `no-guess` | It allowed an estimate without two live vendors | Weaker, and restored |

## With the merge of the two checkers

[One checker](one-checker.md) lists every check of both tools, and the rules that changed.

| Where | Change | Verdict |
|---|---|---|
| The lab's inclusion | A seal may omit a member that had a fault of its own between the newest published round's tick and its commit | Weaker. The protocol's rule Omit requires it |
| `TestMutatedHistories` | Its cases alter a record instead of audits. "failed audit" is gone, because the record holds no verdicts. A broken link also violates `validity` | `TestMutatedRounds` now runs those wrong rounds through the checker |
| `TestMutatedRounds` | It requires the expected violation among the checker's, instead of as the only one. Wrong sealed bits are a matter of `validity`, and a weak certificate one of `agreement` | The same twelve wrong rounds fail |
| `FuzzCheck` | It is `FuzzBuild`, and also varies the bodies of the record | As strict |
