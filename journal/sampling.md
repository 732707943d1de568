# The vote: accepted ranges and moves

This is the third design of the sampling rules. [staleness.md](staleness.md) has the first two, whose freeze detection it keeps.

## Problem

A review found ten kinds of wrong price with default settings, and six of missing price. Three thin books outvoted a crash for 10 minutes,
a frozen USDC stayed certified after a restart, and the midpoints of two wide books set the price against a narrow one. Venues 1% apart,
or one exchange's maintenance, left no price. The simulator had hidden most of it: its spreads ended at 27 bps, and its venues moved together.

The second design asked of each quote whether it was *live*. It had no notion of how much a quote says (its spread), and dated a disagreement
only once per sample.

## Wide books

With real spreads and one narrow venue of three, the median of midpoints had a p99 error of 24 bps and 133 wrong prices in the property test.

- **Moving wide books toward the narrowest** was the review's prototype. It was rejected by argument: a wrong vendor only has to quote narrowly,
  and pulls every right book to its far edge.
- **Chosen: each quote accepts a range, the largest overlapping group wins, and the price is the median of its bids and asks.** For overlapping
  books that is the center of their intersection, and for disjoint ones the ordinary median. The p99 error is 3.5 bps.
- **It cannot be made safe against a wrong narrow vendor.** One narrow book at the edge of two wide ones is both the review's healthy case and
  a wrong vendor. 0.14% of the results under a wrong vendor are such prices (317 of 230,400), and none with spreads under 40 bps.
- **Clamping the price to every supporter's range** would give one vendor of three 39 bps of influence where it had none. Only the two central
  books, or both of two, clamp it.

## Dispersion

The priced share of three busy venues in a fall of 20%, by the range within which three live quotes agree:

| Range, bps | Narrow books 1 / 2 / 3% apart | Real spreads |
|--:|---|---|
| 160 | 100 / 0 / 0 | 99.8 / 41 / 15 |
| 240 | 100 / 100 / 0 | 99.8 / 99.7 / 28 |
| 320, **480**, 800 | 100 / 100 / 100 | 99.8 / 99.7 / 100 |

320 is the least that passes. 480 was chosen because the review's replay of October 2025 had gaps up to 495 bps. It is also the error that two
vendors can cause if they are wrong in different ways, so 800 was not.

Two narrow books that only a wide one connects are ambiguous. Abstaining priced 89.5% at 1% with real spreads. Always pricing gave 100%, and 33
more wrong prices in 115,200 under a wrong vendor. So it is priced only if three vendors have moved by 2%, which one wrong vendor cannot cause.

A grace of 0.9 s for a stream's last update priced 98.8% at 1%, because a book that changes once a second fell outside it. 1.25 s prices 99.8%.

## Moves

The prototype superseded a quote after any 20 bps move of a vendor that was 40 bps away. Dispersed venues would always supersede each other,
so half of the gap must have opened since the quote changed. The property test then found these, in order:

- **The gap was measured only at the quote's last change.** A book that followed one jump late and then froze was not superseded by the next.
  Every later move is now tried.
- **A cancel-only book was fresh for ever.** Only a new order counts now. Without that rule, 1,131 of 57,600 results were wrong.
- **After a restart, a lagging majority superseded the right quote,** which had never changed. A quote older than another vendor's whole history is now superseded too.
- **A move was dated midway between two polls,** 4 s before it happened, and so before a quote that was 25 s late. It is now dated at most 250 ms before its poll.
- **A wrong vendor superseded the narrow book, and a wide one seconded it.** A book that overlaps the superseded quote no longer supports the move.
- **A change of unit was missed if the market jumped too,** or if the right vendor had not yet changed. Jumps are now summed, and any recently active vendor disputes them.
- **A rate with three voters but two supporters had no margin.**

Wrong guess: that a late stream could simply be `stale_timestamp`, as the review argued. Its own test needs a price while two of three vendors are 18 s late.
A late stream is `overdue` instead, so it confirms a price and sets none.

## Availability with last trades and bars

Treating two changes between the same polls as "before the move" is the safe order, and cost much:

| Step | Last trades at 30 s | Bars: BTC from three markets / from USDC |
|---|--:|--:|
| First version | 91.7% | 94.4 / 62.5% |
| A vendor's event timestamps order changes; quiet quotes may support a move; pegged pairs keep their sizes in the test | 98.8% | 99.1 / 76.0% |
| A dated return to an earlier value is a change | 98.8% | 99.3 / 77.5% |
| A superseded quote confirms a price within 15 bps | **99.38%** | **99.4 / 77.5%** |

The last step added one wrong price to 173 of 480,000. Applied to rates, it caused three with halted vendors, so they do not use it.

77.5% misses the review's 83.9%, which kept the exemption of pegged pairs. USDC-USD had no trade for over 4 minutes in 13% of the samples.
In bars that is the input of a freeze at every vendor, which must be unpriced by then.

Wrong guess: that FX fell to 99.71% because `quietFactor` was gone. Restoring it gave 99.72%. The cause was the limit of 4 minutes together with the
ring of fingerprints: at night, EUR-USD stays among the same few values.

## A rate with one vendor

- **Counting a converted quote as independent if it agrees with a direct one** was rejected by argument: the last vendor supplies both the rate and the direct quote.
- **The peg as a second opinion** is an exemption, and fails in a depeg.
- **Chosen: continue within 40 bps of the last agreement,** and never against a direct quote. That needs history, so a restart during the outage still
  leaves no price. The manual therefore adds a third vendor of the rate. Its format follows other clients' code, and was not checked against the live service.

## Ablation

Each rule was removed alone. *FX* is the mean / worst of five offsets at 30 s, and 99.942 / 99.922% with all rules. *Freeze* is the longest time for which a frozen
pair stayed priced at 4 s. *Wrong* counts prices over 50 bps off and outside wide books, among 57,600 per property.

Deleted, by the effect of adding each back:

| Rule | Effect |
|---|---|
| Exemption of pegged pairs; one source as the default; three books overrule a dissent; the dissent and rate histories | Each caused a wrong price |
| `quietFactor` | FX +0.03%, and a longer freeze |
| `warmUpFactor` | None on FX |
| A second cadence per quote | FX −0.05%. The freezes are detected as soon without it |

Kept:

| Removed | Effect |
|---|---|
| Supersession | 1,044 wrong |
| Its condition that half the gap is new | 52.6% priced under a wrong vendor, instead of 73.8% |
| Its grace for a current quote | Dispersed crashes fall below 99%, and a flapping vendor unprices pairs |
| New orders | 1,131 wrong |
| Disputed jumps | 7,679 wrong |
| Wide books do not second a move | 28 wrong |
| `rate_moved` | 1 wrong, and three regression tests |
| Condition of a crash: never / always | Dispersed crashes below 99% / 4 wrong |
| Confirmation by an overdue quote | FX 99.667 / 99.651% |
| Event timestamps | FX 99.781 / 99.709% |
| Ring of fingerprints | 1 wrong, and alternating caches stay priced |
| Grace of an unrepeated change | 71.7% priced with slow vendors, instead of 99.5% |
| Second longest silence, for the longest | FX +0.04%, but a busy pair stays priced beyond its period |
| Suspicion of other vendors | FX +0.03%, but the busiest frozen quarter stays priced for 128 s instead of 8 s |
| Its refutation | One vendor's freeze unprices quiet pairs |
| Timeout of a source; partial freezes; their longer windows | Freeze of up to 236 s, instead of 0, 0 and 48 s |
| Silences of 28 s are not learned | A busy pair's third freeze stays priced |
| Stalls are not learned; rate margin; late streams | No effect here. Each prevents a wrong price that had no test, and now has one |

The rules that learn from silences are fewer. The vote has more conditions than before, because it now covers spreads, halts, units and dispersion.

## What the search still finds

Seeds 1,000 to 1,999 of the four properties give 3,840,000 results, of which 10 are wrong and outside the test's exception for wide books.
Nine are 51 to 71 bps off, with real spreads (seeds 1006, 1437, 1570, 1619, 1667 and 1738). One is 675 bps off for a round of 1 s: a depeg fell between
the polls of slow vendors (seed 1089). None has narrow spreads.

## Cost

`go test ./internal/feed -run '^$' -bench . -cpu 1`, old and new alternately three times, on an AMD EPYC VM at a load of about 70.

| ms | Before | After |
|---|---|---|
| `Sample`, 4,000 pairs and 3 sources | 7.4, 11.9, 13.0 | 2.2, 2.3, 3.0 |
| `Sample`, 400 pairs | 0.50, 0.54, 0.78 | 0.18, 0.24, 0.28 |
| A poll of 400 entries: Binance | 0.58, 0.71, 0.73 | 0.25, 0.27, 0.31 |
| Kraken | 0.82, 0.96, 1.00 | 0.63, 0.68, 0.70 |
| OKX | 1.05, 1.44, 1.50 | 0.54, 0.55, 0.63 |

`Sample` gained from states as bytes instead of strings, a reused snapshot, timeouts computed at the change, and no map lookup per pair. They were made
together, so there is no figure for each. Its profile is flat, at about 190 ns per quote.

Wrong guess: that one `gjson.ForEach` per entry would halve a poll. It gained 20% for Binance, nothing for OKX, and lost 25% for Kraken, because it builds
a result for every key and value. A scan of the validated text gained the rest. Kraken's nested paths still go through `gjson`.
