# SO750: a lull of 5 s between two samples removed the estimate of every quiet pair

- **State:** fixed
- **Found by:** a review of the new rules (a model), on the real programs. No release had it
- **Test:** `TestLullOfBusyPairsLeavesAQuietPairPriced` (`internal/feed`)

Ten busy pairs of a stream paused for 5 s, and its quiet pairs had no estimate until their next order.

The check of SO609 marks every silent quote, and nothing could refute that once the busy ones had resumed. Those marks now end when two thirds of the regular quotes have resumed.

[The sound price rules](../sound-price-rules.md) have the measured costs.
