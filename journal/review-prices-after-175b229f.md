# Review of the rules for slow clocks, frozen rates and cycles of caches

A model that wrote none of these changes read 88b84e6f, 09ac3602 and 1b2d891e, and tried to break [their three rules](look-alike-faults.md) on real processes.
[The script](scripts/review-look-alike-rules.py) runs four validators and three mock vendors at a period of 2 s. Up to 18 networks shared three cores of a busy host, so a difference of a few rounds is noise.
The markets are scripted to provoke each rule. They show that a loss is possible, and not how often a real market has it.

| Rule | Verdict | State at 1b2d891e |
|---|---|---|
| The `Date` header exposes a hidden lag (KE6) | Keep, with the fix of SO1313 | Kept and fixed. Part of KE6 remains (SO1314) |
| A derived quote covers the error of its rate (KE7) | Fix | Kept, with SO1310 as a known cost |
| A return to the first book is a cycle of caches (SO211) | Revert | Reverted |

## Lost prices

Each pair has at most one wrong vendor. The cells count the rounds with a firm price. "Before" is a build without the three rules, and each control ran on 88b84e6f.

| ID | Case | Before | 88b84e6f | Control | 1b2d891e |
|---|---|--:|--:|--:|--:|
| SO1310 | A vendor turns 3% wrong in all pairs, and one right vendor's `USDC-USD` has no orders | 19 of 20 | 0 of 50 | 30 of 30 | 0 of 17 |
| SO1310 | The same with an order every 30 s | 29 of 30 | 15 of 30 | | |
| SO1310 | One vendor's `USDC-USD` is constant and 2% off, and another turns 3% wrong in `BTC-USD` | 30 of 30 | 0 of 30 | | 0 of 17 |
| SO1311 | Quotes have no sizes, and one vendor is 3% wrong from the start | 19 of 20 | 0 of 50 | 26 of 30 | 17 of 17 |
| SO1311 | That vendor is right at first, but lists the pair after a move of 30 bps | 23 of 30 | 0 of 30 | 23 of 30 | 15 of 17 |
| SO1313 | A stream without timestamps or `Date` has noise of 1 to 3% | 20 of 20 | 4 of 20 | 30 of 30 | 17 of 17 |
| SO1313 | The same while the market rises by 1.5 bps a second | 23 of 30 | 0 of 30 | 24 of 30 | 14 of 17 |
| SO1313 | That stream is constantly 3% wrong in the rising market | 30 of 30 | 0 of 30 | 30 of 30 | 0 of 17 |

- **SO1310.** `coverRateError` accepts any move since the rate's date, including one that all vendors made together before the fault.
- **SO1311.** A healthy quote without sizes often returns to its first tick. The first books of two vendors also need not be simultaneous. In the second case, the estimate followed the wrong vendor in 27 of 30 rounds.
- **SO1313.** The assumed lag also shifted the date up to which `isErratic` counts reversals. The last row has another cause: an assumed lag of 30 s always includes the last 30 s of a trend.

## Wrong prices

No run had a wrong price that the rules had introduced. These older ones remain. The cells count the rounds whose bounds missed the market.

| ID | Case | Before | 88b84e6f | Control | 1b2d891e |
|---|---|--:|--:|--:|--:|
| SO1312 | Two vendors are frozen behind 12 replicas, and the market falls only after the start | 30 of 30 | 20 of 20 | 0 of 30 | |
| SO1312 | The market falls before the start, and the validators restart with their history | | 5 of 20 | 0 of 30 | |
| SO1312 | Two vendors derive a pair from frozen rates, and the validators start after the depeg | 30 of 30 | 20 of 20 | 0 of 30 | |
| SO1314 | Two streams are 15 s late beside an equally slow clock. The market falls, and then reverses every 2 s | 8 of 17 | 0 of 34 | | 8 of 34 |

- **SO1312.** 88b84e6f had removed these cases from the documented limits, and 1b2d891e restores them.
- **SO1314.** The fix of SO1313, which this review proposed, lets three real reversals within the hidden lag make the right vendor erratic. The guarantees list that limit.
  Using the shifted date whenever the `Date` header is known would narrow it. That was not built.

## What held

- A healthy market with a trend, a fall of 10% and quiet rates kept its firm prices: 29 of 30 before, 30 at 88b84e6f, and 17 of 17 at 1b2d891e.
  With a local clock 14 s slow, the counts were 30 and 28. With one 14 s fast, they were 12 and 11.
- A correct `Date` header cost no price beside a wrong vendor, even with a clock 14 s slow. Neither did a header 3 s ahead at a noisy polled vendor.
- The cases `clock`, `date` and `rate` of [the fix's script](scripts/look-alike-faults.py) passed at 88b84e6f.

## The changed tests

- **The test transport now sends `Date`, which loosens one test.** Without the header, `TestOneFaultyVendorDoesNotMoveTheReport` fails at 88b84e6f, and the other 489 tests of `go test -short` in `internal/feed` pass.
  Real HTTP servers send the header, and [the list of loosened tests](loosened-tests.md) has the change. That test no longer covers a vendor without the header.
- The other tests were only read. The input of KE6 moved unchanged from the expected failures to the required passes. The deleted test of its two equal inputs has replacements for both runs, but the healthy run now needs a `Date` header or 35 s.
- The expected failure of KE7 became a required pass, with a step instead of a ramp. A new expected failure covers the asset that falls with its rate.
- 1b2d891e deletes the test of cycles together with its rule, and restores the assertions of the codec that 09ac3602 had relaxed.

## Not tried

No run had converted pairs, five vendors, thousands of pairs, a slewed clock, a cached or malformed `Date` header, or a live vendor. By reading, a malformed header counts as a missing one, and an old header restores KE6.
Also by reading, the rule of KE7 ends while the right vendor's rate is not `live`.
