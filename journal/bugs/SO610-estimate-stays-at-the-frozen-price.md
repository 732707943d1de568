# SO610: members that had seen a crash still estimated the frozen price

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestEstimateFollowsAMoveThatNoLaterOrderRefutes` (`internal/feed`)

A lying third and a misled sixth made 100 firm for 96, because the other members completed the quorum of estimates.

A thin book that had just moved was doubted, so the central range still contained the frozen median. The estimate now follows that move until two other vendors have a later order (rule 6).

[The sound price rules](../sound-price-rules.md) have the measured costs.
