# SO751: each reconnection without snapshots removed the estimate of quiet pairs

- **State:** fixed
- **Found by:** a review of the new rules (a model), on the real programs. No release had it
- **Test:** `TestImmediateReconnectionLeavesAQuietPairPriced` (`internal/feed`)

Binance reconnected within 0.4 s, and a quiet pair had no estimate beside four right vendors.

The rule of SO605 applied to any gap. It now needs one of over 3 s, so a move within a shorter gap is missed if all other vendors are frozen. After a longer gap, a quiet pair still awaits one order.

[The sound price rules](../sound-price-rules.md) have the measured costs.
