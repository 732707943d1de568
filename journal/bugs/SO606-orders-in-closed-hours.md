# SO606: quotes from outside a source's schedule became evidence at the opening

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestClosedMarketHasNoPriceAndIsNoFault` (`internal/feed`)

Two sources served indicative quotes at 100 while closed, and 100 was firm for 95 after the opening.

The hours were tested only at the sample. A quote whose last order is outside its hours is now no evidence. A round at the instant of an opening has no price.

[The sound price rules](../sound-price-rules.md) have the measured costs.
