# SO281: five dispersed venues on one side of the market gave a firm price

- **State:** partly fixed. While venues are dispersed, narrow books that all overlap on one side of the market still give a firm price. Books that are over 6 bps apart give none. The fix to try is to keep only pegged pairs firm during a dispersion.
- **Found by:** the evaluation of interval fusion
- **Test:** `TestDispersedVenuesOnOneSideOfTheMarketGiveNoFirmPrice`, `TestFastClockHidesNoDispersion`, `TestAgreeingBooksStayFirmBesideDispersedPairs`, `TestNetworkAccuracy`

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

## What remains

Narrow books that all overlap, on one side of the market, still give a firm price. Wide ones [no longer do](../source-limits.md#wide-books-on-one-side-of-a-dispersed-market). The narrow ones look like the pairs that the dispersion spares.
