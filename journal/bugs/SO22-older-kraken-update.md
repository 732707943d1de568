# SO22: Kraken and Coinbase accept older updates

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUpdateWithAnEarlierTimestampReplacesNoQuote` (`internal/feed/stream`)

In `older_kraken_update_replaces_newer`, an older update undid a shown fall beside a frozen vendor: 100 for 80. The order was checked only by sequence numbers, which these two lack. Their timestamps now give it.

Coinbase sends changes and not whole books, so an older message discards the book and asks for a snapshot. It has a tolerance of 250 ms, for a batch that overlaps its snapshot. That value is a guess from the batch interval of 50 ms, not a measurement.
