# SO751: each reconnection without snapshots removed the estimate of quiet pairs

- **State:** fixed
- **Found by:** a review of the new rules (a model), on the real programs. No release had it
- **Test:** `TestImmediateReconnectionLeavesAQuietPairPriced` (`internal/feed`)

Binance reconnected within 0.4 s, and a quiet pair had no estimate beside four right vendors.

The rule of SO605 applied to any gap. The first fix exempted gaps of up to 3 s, which hid a move within one. Now [the vendor's bulk ticker](SO605-restart-forgets-the-right-vendor.md#short-gaps) shows that the book is unchanged, after a gap of any length.

[The sound price rules](../sound-price-rules.md) have the measured costs.
