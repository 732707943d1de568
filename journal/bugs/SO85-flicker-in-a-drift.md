# SO85: a flickering wide book unprices narrow ones in a drifting market

- **State:** fixed. A flicker of one side is no move.
- **Found by:** an independent tester (a model)
- **Test:** `TestFlickeringWideBookLeavesAPairInATrendPriced`

The rest of SO72: 52 of 100 results had no price at 0.2 bps a second. The extremes of up to 60 s were compared with the present book without a tolerance, which is now 20 bps. A larger one would hide a move that the wide book showed before it widened (SO21). A finer history was not tried.

A later tester reported the remainder as SO94: 49 of 100 results at 2 bps a second, and none in release 4f00945.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
