# SO605: after a graceful restart, frozen vendors set a firm price until the right vendor's first message

- **State:** partly fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestFrozenBooksSetNoPriceAfterAGapInTheRightStream` (`internal/feed`)

The market fell to 85 in a downtime of 10 s, the right stream sent no snapshot, and 100 was firm for three rounds.

Only a crash made earlier orders doubtful. Now a quote that has not been observed since a gap casts the same suspicion as a stopped one, so its pair needs one later order (rule 2). That also covers reconnections. After a graceful restart, 633 of 8,000 reports are not firm instead of 482.

[The sound price rules](../sound-price-rules.md) have the measured costs.

**What stays open.** The fix of [SO751](SO751-reconnection-unprices-quiet-pairs.md) exempts gaps of up to 3 s, so a fall within one still leaves the frozen price firm: `TestKnownFrozenBooksSetAPriceAfterAShortGapInTheRightStream`.
The test's gap had been raised from 1 s to 4 s, which a review (a model) noticed. Fetching a snapshot after each reconnection would close both bugs, and is left to try.
