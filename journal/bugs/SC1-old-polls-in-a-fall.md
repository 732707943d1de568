# SC1: old polls gave firm prices in a falling market

- **State:** partly fixed. A fall that begins after the start of the last poll is missed.
- **Found by:** a full-size run, and then an independent tester (a model)
- **Test:** `TestBoundsOfLateObservationsContainAFallingMarket`, and the expected failure `TestKnownSlowPollsMissTheStartOfAFall` (`internal/feed`)

With responses that took 1.5 s in a fall of 50 bps a second, 52 of 62 firm prices were wrong, by up to 145 bps.

A quote widened only by other books, which were as old. It now continues the common drift for its age (rule 4). A stream has the age that its timestamps or heartbeats show.

**What stays open.** No poll shows a fall that began after its start. In virtual time at a latency of 1.5 s, 565 of 7,200 reports in a fall were wrong instead of 6,686 at a period of 5 s, and 76 of 1,200 instead of 1,140 at 30 s. Widening by an assumed speed would close that for that speed only, and would remove every firm price of slow sources, and of any round that falls back to its backup poll. It was not built.

[The sound price rules](../sound-price-rules.md) have the measured costs.
