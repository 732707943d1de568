# SO281: five dispersed venues on one side of the market gave a firm price

- **State:** open. If all members use the same five of ten dispersed venues, 1 of 4,000 results was a firm price 62 bps off (`-long -first-seed 770001 -network-seeds 2`, which therefore fails).
- **Found by:** the evaluation of interval fusion
- **Test:** `TestNetworkAccuracy`

[The design note](interval-fusion.md) has the options that were tried.
