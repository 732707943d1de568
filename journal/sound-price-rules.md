# Price rules that dismiss no move

Independent testers (models) showed ten ways to a wrong certified price at b6434fc0, SO600 to SO610 and SC1. Most had one cause: a rule took a real move for its vendor's error,
to keep a firm price beside a faulty vendor. Wide bounds are right in both runs, so those rules are deleted or limited to about a second. [Sampling](../docs/internals/sampling.md#rules) has the result.

| Rule | Change | Fixes |
|---|---|---|
| 1a | No reputation across pairs | SO602 |
| 1b | A quote covers another vendor's earlier moves, except single spikes | SO607 |
| 1c | No single book refutes a move of a rate | SO604 |
| 1d | Two orders against a dissent | SO73, the seed of KE7 |
| 2 | One later order after a gap in a source; no evidence from closed hours | SO605, SO606 |
| 3, 3s | An unconfirmed jump by over 3 covers its origin; so does a step within the size of the source's outliers | SO608 |
| 4 | A late observation continues the drift | SC1 |
| 5 | Streams are checked for a partial freeze every 3 s | SO609 |
| 6 | The estimate follows an unrefuted move | SO610 |
| 7 | A dissent after a step is covered entirely | KE9 |

`quotes.bin` keeps format 4. The new history is not saved: after a restart every contradicting book is covered anyway, and the confirmed books start as all books.

Later changes extend rule 2 to [short gaps](bugs/SO605-restart-forgets-the-right-vendor.md#short-gaps), rule 4 to [the start of a fall](bugs/SC1-old-polls-in-a-fall.md#the-start-of-a-fall),
and rule 1b to [frequent outliers](bugs/SO607-outlier-erases-a-crash.md#frequent-outliers).

## Costs

Firm / bounded (within 5%) shares of certified results in percent, for 120 members with skewed clocks that share three vendors, or five where stated. The seeds, 996001 to 996003, were not used for tuning.
[`variants/rule-costs.patch`](variants/rule-costs.patch) has the measurement. "Real" means real update rates. These figures precede the fixes of SO750 to SO757.

| Scenario | Before | After |
|---|---|---|
| Healthy; real | 90.6 / 100; 85.7 / 99.9 | The same |
| Depeg, five vendors | 98.5 / 100 | The same |
| Crash of 30%, real | 87.1 / 99.98 | 86.5 / 99.90 |
| 5% outliers by 10 at one vendor | 87.9 / 97.4 | 89.4 / 99.9 |
| The same, real | 82.3 / 96.3 | 81.6 / 95.7 |
| The same by 1.5, real | 82.3 / 96.3 | 81.3 / 95.3 |
| Three of five vendors frozen, 10 minutes | 56.4 / 98.8 | The same |
| One vendor 3% wrong, real | 65.7 / 99.2 | 62.8 / 99.1 |
| Noise of 1 to 3% in every quote of one vendor, real | 36.6 / 99.8 | 20.8 / 78.6 |
| A reconnection without snapshots in every round, real | 80.6 / 98.2 | 78.2 / 93.0 |
| All vendors freeze 30% of the pairs before a fall, real | 60.7 / 71.5, with 65 wrong prices | 59.4 / 69.9, with none |

Each rule by itself, on top of 1a, in an earlier build with switches. Rules 1c and 4 were not measured in these scenarios, which have no rate and no late observation.

| Rule | Outliers by 10, real | One 3% wrong, real | Noise, real | Other |
|---|---|---|---|---|
| 1a alone | 82.3 / 96.3 | 65.7 / 99.2 | 24.6 / 99.7 | |
| 1b | = | = | 24.5 / 93.8 | |
| 1d | 82.0 / 95.9 | 63.7 / 99.2 | 21.2 / 99.7 | |
| 2 | = | = | = | Reconnections: 78.2 / 93.0 |
| 3 | = | = | = | |
| 3s | = | = | 24.4 / 98.7 | |
| 5 | = | = | = | Crash: 86.9 / 99.9 |
| 6 | = | 64.8 / 99.2 | = | |
| 7 | = | = | 24.7 / 99.8 | |

Rule 4 leaves 95.7% of the safe prices firm with slow polls and gaps, instead of 97.5% in the prototype's measurement of b6434fc0.

## What was tried

- **Holding a wild jump at its previous book** bounded 99.9% under outliers in a prototype, but missed a real gap from 100 to 20. It was not built.
- **No exception for wild outliers at all** removed a bound of busy polled pairs, since a polled order is dated at the poll before. A current quote therefore ignores a book that is a factor of 3 away,
  if that source has recently undone such a jump. As with an erratic vendor, that can hide a real move for about a second.
- **Rule 1b with a fast clock** covered the price before a common fall: 52% firm instead of 87% beside an abstaining third. Exempting the moves that the quote had followed let a frozen book's own outliers exempt it.
  Discounting the constant delay of both streams has neither fault.
- **Rule 3s for every returned step** took the one-minute bars of the recorded depeg for outliers, and left 88% of USDC firm while depegged instead of 92%. The return must now come within 15 s.
- **Rule 2 with two later orders** bounded 81% under reconnections in the prototype. One order suffices, since the case has no wrong vendor. Counting a connection that only answers pings
  let a vendor that sends garbage unprice quiet pairs, so it must have sent a valid quote.
- **Rule 5 with a memory of 32 windows** took the end of a fall for a freeze in the prototype (98.8% bounded in a crash). It has a memory of an hour.
- **The property test** `TestBoundsContainTheMarketUnderCombinedFaults` found that a frozen book's outlier was dated as an order, and that a fast fall was never confirmed. Both are fixed. SO607 has what remains.

## Not fixed

- **SO282.** [`variants/estimate-of-one-vendor.patch`](variants/estimate-of-one-vendor.patch) lets a member with one live vendor beside frozen ones report an estimate without bounds.
  With three of ten vendors each and three frozen (seeds 995001 to 995003), it bounded 62.6% instead of 44.6% beside 39 liars, 99.6% instead of 44.9% beside 30, and 33% instead of none beside 39 members that abstain.
  Beside 39, one honest member with three frozen vendors is enough to lose the quorum. It was not merged: it misses the aim of 90%, one vendor could set a published estimate,
  and such members would complete the quorum for a frozen price. A report that neither estimates nor objects needs a new signed format.
- **SO283** needs a change of the certified function, which is part of format 2.
- **KE6.** Dating quotes by the members' clock was not built. It would help a single slow member, but not the case in which most of the weight is slow.
- **KN7** is traced. In the healthy accuracy runs, all four reports of books that were over 50 bps off were within 2 bps of the market at their final poll, 200 ms earlier: a thin pair had jumped since.
  The errors of last trades, up to 77 bps, are moves since the last trade (KE11).
- **The error of 80 bps at seed 9910011** remains. A frozen vendor's outlier of 30 bps makes it the only live book, and the three others are overdue. The bounds miss by 35 bps.
  It looks like a move inside the spread of the only right book, which was not checked.
