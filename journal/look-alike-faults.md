# Two faulty vendors that look like one wrong vendor

In KE6, KE7 and SO211, two faulty vendors outvoted a right one. Each had the input of a run with one wrong vendor, and bounds that cover both books are right in both runs.
That fix had been rejected on paper. It is now built for all three, and measured.

The tables have the firm / bounded (within 5%) shares of certified results in percent. 120 members with clocks up to 15 s off share three vendors, or five where stated.
Each cell has 6,000 results (9,000 for a start) of the new seeds 997101 to 997103, and one rule by itself. "Real" means real update rates. No run had a wrong price or a wrongful liquidation.
[`variants/look-alike-rules.patch`](variants/look-alike-rules.patch) has the measurement and every option, selected by the letters of `FEED_RULES`. It applies to 88b84e6f, at which all figures were measured.

## A slow clock hides the lag of two streams (KE6)

A vendor with timestamps already exposed the lag by its own clock. A vendor without them has a clock too: the `Date` header of each poll, or of its stream's handshake.
That input separates the two runs, also if every member's clock is slow. The members' clock would not, so it was not built. Without the header, the rule assumes a clock that is 30 s slow (`6`).

| The faulty vendor has no timestamps | Before | With `Date` | Without `Date` |
|---|---|---|---|
| No fault, real | 83.6 / 99.9 | The same | The same |
| Crash of 30%, real | 85.9 / 99.8 | The same | The same |
| 3% wrong | 68.3 / 100 | The same | 54.4 / 100 |
| 3% wrong, real | 48.7 / 99.7 | The same | 41.9 / 99.7 |
| 5% outliers by 10, real | 79.5 / 95.9 | The same | 79.3 / 95.6 |
| 5% outliers by 1.5, real | 78.2 / 94.5 | The same | 77.7 / 93.8 |

- No live vendor has been read (KN15), so it is not known which handshakes have the header. HTTP requires it only in responses to polls.
- The rule applies only against a book that contradicts the quote now. It first also ended the exemption for wild outliers, which removed bounds in `TestOneFaultyVendorDoesNotMoveTheReport`.
- It first also hid the recent reversals of a noisy vendor ([SO1313](bugs/SO1313-noise-without-a-date-header.md)). The table precedes that fix.
- The header has whole seconds, so a lag of up to 2 s can remain hidden. So can the drift of the local clock since a handshake, which is at most 23 hours old.
  If a slow clock is slewed instead of stepped, its old error counts until the next handshake, at the cost of the last column or less.

## Busy books follow two frozen rates (KE7)

A vendor may derive a pair from its own book of a stablecoin. If a live book contradicts that one, and it has not refuted the move, the vendor's direct quotes now cover contradicting books by that factor.

| Scenario | Before | Always (`7F`) | Only a quote that has moved (`7`, chosen) |
|---|---|---|---|
| Healthy, real; crash, real; depeg with five vendors | 83.6 / 99.9; 85.9 / 99.8; 97.7 / 100 | The same | The same |
| One vendor 3% wrong, real | 49.3 / 99.7 | 47.9 / 99.7 | 49.3 / 99.7 |
| 5% outliers by 10, real | 79.6 / 95.9 | 79.4 / 95.7 | 79.6 / 95.9 |
| Noise of 1 to 3% at one vendor, real | 19.5 / 74.0 | 8.0 / 73.9 | 19.0 / 74.0 |
| Three of five vendors frozen, with outliers, real | 53.3 / 97.3 | 51.7 / 94.2 | 53.3 / 97.3 |

The complete rule failed. One quiet stablecoin lets a vendor that is wrong in every pair widen all of them: `TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced` had 315 abstentions
in 560 safe prices, with a limit of 5. It also takes the bounded share of the frozen hour below its floor of 95%, although that is the fault for which the network is built.

The chosen rule requires that the quote has moved by a quarter of the factor since the rate's second last order, as a derived book does in a depeg. It misses an asset that falls together with the stablecoin.
It first used the last order. The real programs showed that this order can arrive together with the move, which the virtual test had not covered.
The table understates its worst case, which is [SO1310](bugs/SO1310-quiet-rate-unprices-busy-books.md). It also misses a depeg that precedes a start without history.

## Many frozen replicas (SO211)

| Scenario | Before | No count of books for 4 minutes (`A`) | Without a time limit (`B`) | After a cycle (`C`, reverted) |
|---|---|---|---|---|
| One vendor 3% wrong from the start, 15 minutes | 72.7 / 100 | 53.0 / 99.8 | 0 / 97.5 | 72.7 / 100 |
| The same, real | 47.4 / 99.3 | 37.8 / 99.3 | 1.4 / 97.1 | 47.4 / 99.3 |
| One vendor 3% wrong later, real | 49.3 / 99.7 | 49.3 / 99.7 | 46.0 / 99.6 | 49.3 / 99.7 |
| Other tests of `internal/feed` that fail | | 16 | 22 | 0 |

Only `B` is right for any number of replicas, and it lets one wrong vendor remove every firm price for good. Its missed liquidations rose from 383 to 1,970. `A` only postpones the wrong price by 4 minutes.

`C` remembers each quote's first book. If that returns after the last 8 books have displaced it, the quote outvotes no initial contradiction for 10 minutes. Replicas that answered in turn were never detected before.
The frozen price was then firm only from the ninth book to the end of the first cycle, and for one cycle after each restart, since `quotes.bin` keeps format 4. `C` changed no result in the healthy market, the crash, the depeg, the outliers, the noise or the frozen hour.

**`C` was reverted.** The simulated sizes never repeat, which hid its cost. An independent tester (a model) ran it on the real programs. Healthy quotes without sizes return to their first tick all the time,
so one wrong vendor left 0 of 20 rounds firm instead of 19 (SO1311). It also missed the likelier order, in which the market moves after the start (SO1312). A limit to books with sizes was not tried.

## On the real programs

[The script](scripts/look-alike-faults.py) runs four validators at a period of 2 s. The table has the rounds whose bounds missed the market, of 11 after the fault.

| Case | Before | After |
|---|--:|--:|
| Two late streams beside a stream without `Date` | 8 | 0 |
| Two late streams beside polls with `Date` | 7 | 0 |
| Two frozen rates | 11 | 0 |
| 12 replicas, after their first cycle | 11 | 0 with the reverted `C` |
