# SO281: five dispersed venues on one side of the market gave a firm price

- **State:** fixed. While venues are dispersed, books that are over 6 bps apart give no firm price.
- **Found by:** the evaluation of interval fusion
- **Test:** `TestDispersedVenuesOnOneSideOfTheMarketGiveNoFirmPrice`, `TestAgreeingBooksStayFirmBesideDispersedPairs`, `TestNetworkAccuracy`

All members streamed the same five of ten dispersed venues (`-first-seed 770001`). In one result of 4,000, the books were at -21 to -12, -60 to 30,
-136 to -72, -149 to -63 and -197 to -11 bps from the true price. The bounds covered their midpoints, 93 bps apart, and the price was 62 bps off.

That is no healthy input: two books contradict each other, and the other pairs show that the venues are dispersed. But nothing in the five books shows on which side the market is.

| Option | Outcome |
|---|---|
| No firm price in any pair while venues are dispersed | Not built. The pegged pairs, whose books agree, would lose theirs, and with them every conversion |
| Add the books' gap to each side of all bounds | Not built. Beside an abstaining third the p99 width is already 412 bps, so results would pass 5% |
| **A least width of 16 times the gap, up to 2%** | Only narrow results change. The 5% of pegged pairs stay firm |

Books that all overlap, on one side of the market, still give a firm price. They look like the pairs that the dispersion spares.
