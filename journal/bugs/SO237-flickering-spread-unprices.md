# SO237: one flickering spread unprices a pair

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFlickeringSpreadLeavesQuietBooksPriced`, `TestFlickeringSpreadHidesNoFall` (`internal/feed`)

A regression of SO201. Changes of spread evicted the 16 entries of a path, so the midpoint of that vendor was unknown at the last orders of the others. A second path now has only the moves of the midpoint and the gaps. Lookups of a midpoint fall back to it, also in `hasConfirmedRate`. Evicted books reject nothing if all their midpoints were near the price.

**Cost.** Up to 16 more entries for each quote, in memory and in format 3 of `quotes.bin`, which no release has written.
