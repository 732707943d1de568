# SO5: one stream exhausts a validator's memory

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDeletedLevelsAreNotRetained`, `TestMessageOfEmptyValuesIsRefusedWithoutDecodingThem` (`internal/feed/stream`)

`sources/coinbase_books_retain_memory` and `sources/kraken_message_amplifies_memory` took a validator past 1 GB. The limit on books counted levels and not their allocations, and the limit on messages counted bytes and not what they decode to.

The book limit now counts capacity, and a side shrinks below a quarter of it. A message over 1 MiB needs 6 bytes per comma, which also covers Coinbase's products and changes and Kraken's instruments. Kraken's other messages, whose elements are the largest, have at most 512 KiB.

Applying the density rule from 128 KiB refused an existing test's valid message of one-digit prices.

Cost: spare capacity counts against the 2 million levels of a connection.
