# SO609: a shared freeze left the old price firm for a round at a period of 30 s

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestStreamsShowASharedFreezeWithinSecondsAtALongPeriod` (`internal/feed`)

All vendors froze 30% of the pairs 20 s before a sample, and 59 prices were 25% high.

The window of a partial freeze was at least 4/5 of the period. Streams now also have one of 3 s (rule 5). Polled sources, and pairs that freeze alone, remain KE5.

[The sound price rules](../sound-price-rules.md) have the measured costs.
