# SO58: a Coinbase renewal withdraws quotes

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestCoinbaseSnapshotThatPrecedesTheLastBatchWithdrawsNoQuote`, and the tests of SO52 (`internal/feed/stream`)

The summary named no trigger. Two were found: a new server that lags, which left 36 of 36 rounds unpriced on real processes, and a snapshot that is dated before the old connection's last batch.

The fix for SO22 discarded the book of such a snapshot. The handover then counted the discarded symbol as answered, and replaced the working connection.

Only an older message of the same connection now discards a book. One that is older than the previous connection's is kept, and quoted once it has caught up or has the same best prices and sizes. A handover counts a symbol without a valid quote as missing.
