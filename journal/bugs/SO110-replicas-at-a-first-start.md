# SO110: frozen replicas look live after a start without history

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFrozenReplicasSetNoPriceAfterAStartWithoutHistory` (`internal/feed`)

100 for 80, for one round. The first response of each replica was a new order. For its first 4 minutes, a quote with fewer than 8 distinct books no longer outvotes a busier one that has disagreed from the start.

Without the time limit and the last condition, the rule unpriced healthy quiet books beside one wrong vendor, and three tests failed. If the market moves only after the start, a replica that first responds later still is a small error of a frozen vendor (SO73).
