# SO281: five dispersed venues on one side of the market gave a firm price

- **State:** fixed
- **Found by:** the evaluation of interval fusion
- **Test:** `TestDispersedVenuesOnOneSideOfTheMarketGiveNoFirmPrice`, `TestTwoOfThreeVendorsShowADispersion`, `TestBoundsReachTheMarketFromTheEdgeOfADispersion` (`internal/feed`)

All members streamed the same five of ten dispersed venues (`-first-seed 770001`). In one result of 4,000, the books were at -21 to -12, -60 to 30,
-136 to -72, -149 to -63 and -197 to -11 bps from the true price. The bounds covered their midpoints, 93 bps apart, and the price was 62 bps off.

That is no healthy input: two books contradict each other, and the other pairs show that the venues are dispersed. But nothing in the five books shows on which side the market is.

| Option | Outcome |
|---|---|
| No firm price in any pair while venues are dispersed | Not built. The pegged pairs, whose books agree, would lose theirs, and with them every conversion |
| Add the books' gap to each side of all bounds | Not built. Beside an abstaining third the p99 width is already 412 bps, so results would pass 5% |
| **A least width of 16 times the gap, up to 2%** | Only narrow results change. The 5% of pegged pairs stay firm |

## A second cause

Eight further seeds (`-first-seed 990001`) gave one firm price 90 bps off in 16,000 results, under the attack that selects honest reveals. The members with clocks 7.5 and 15 s fast
had not noticed the dispersion in some rounds. To them every book is late, so each is widened by the others' last steps, and the count of disagreeing pairs compared those widened intervals.
In a quiet pair they then reported narrow bounds from two books that agreed by chance, up to 128 bps off. Two fifths of the members and the faulty third were a majority.

The count now also compares the books themselves, among those whose dates are within 2 s of the pair's newest. That difference does not depend on the local clock, and it leaves out frozen books.
No member of those eight seeds has narrow bounds in a dispersed pair any more. They and 16 new seeds (from 991001) have no wrong price in 48,000 results
under any attack, and no bound misses by over 13 bps. The other scenarios of the manual's table give the same results as before.

## Narrow books that overlap

[Wide books](../source-limits.md#wide-books-on-one-side-of-a-dispersed-market) were fixed first. Narrow ones that all overlap on one side of the market look like a pair that the dispersion spares, and with three shared vendors that is not rare.
Only a pegged pair, or one within 1% of 1, now counts as spared. All others have bounds at least 2% apart. At the onset, one of three vendors can be in the middle of most pairs, so two of three now show a dispersion.

Wrong firm prices / wrongful liquidations in 24,000 results of 120 members that share three vendors (`dispersed_crash` of [the measurement](../variants/rule-costs.patch), seeds 997101 to 997112):

| Rule | An order every second | Real update rates |
|---|---|---|
| Before | 5 / 12, up to 84 bps | 12 / 40, up to 130 bps |
| At least 2% | 0 / 0 | 7 / 24, all in the first round of one seed |
| **Also two of three vendors** | Not run | 0 / 0; bounds miss by up to 47 bps |

**Cost.** The firm share there falls from 5.1% to 5.0%, which are the pegged pairs. A dispersion of only 5% of the pairs now removes the firm prices of all others too. No share changed in a crash, or beside one wrong, noisy or two frozen vendors.

**Changed tests.** `TestAgreeingBooksStayFirmBesideDispersedPairs` had this bug's input, and now has it at a peg. The second case of `TestWideBooksThatOverlapOnOneSideOfADispersedMarketGiveWideBounds`
allows 205 bps instead of 160, and requires that they contain the true price, which it did not before.

## Venues at the edge of the range

With three shared vendors, bounds still missed by up to 63 bps in 24,000 results, with 3 wrongful liquidations (seeds 998301 to 998380, 3 rounds each).
In the traced misses, the three books were mostly 50 to 250 bps to one side of the market. The least width of 2% was a constant, and smaller than the dispersion of 3%.

The other pairs show how far the venues are apart. Each bound now reaches half of that range, from the highest bid and from the lowest ask. The range is the third largest of any pair, and at most 4%.

Before / after, at real update rates (`dispersed_crash_real` of [the measurement](../variants/rule-costs.patch)):

| Shared vendors, and seeds | Results | Largest miss, bps | Wrongful liquidations | Missed ones | Median width, bps | Bounded |
|---|--:|---|---|---|---|---|
| Three, 1000101 to 1000130 | 9,000 | 68 / 16 | 2 / 0 | 5 / 5 | 202 / 238 | 99.91% in both |
| Five, 1000201 and 1000202 | 4,000 | 7 / 0 | 0 / 0 | 24,377 / 24,840 | 254 / 259 | 99.95% in both |

The eighth largest range was tried first. On the traced seeds it left a miss of 26 bps, and no wrongful liquidation. Three vendors show only a part of the range, so small misses remain, below the 50 bps that the guarantees allow.

**Changed tests.** Four tests with venues 3% apart allow bounds 315 bps apart instead of 205 or 250, and one with 2% allows 210 instead of 205. All still require the true price.
