# SO50: a new URL or API key erases the move that a failed source has shown

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestMoveOfAFailedSourceOutlivesAChangeOfItsSettings`, `TestDisputedJumpOutlivesANewURLOrValidatorKey` (`internal/feed`)

Two vendors froze at 100, and the third showed 80 and failed. After a restart with a new URL for it, four real validators certified 100 in 6 of 6 rounds; now in none. `quotes.bin` keyed a history by all settings of its source, and discarded it without a match, because a difference between two endpoints is no change of the market. But the history also withholds prices.

A source now inherits the history with its name, or else its vendor. It contradicts other vendors as before. Its first observation starts new evidence, and keeps only the path of the midpoint with its jumps. The same mistake discarded the whole file after a new validator key, and with it a disputed change of unit.

The summary also named a reload. SIGHUP reads neither URL nor key, so that part was not reproduced.

A source that is removed, or gets a new name and a new vendor at once, still loses its history, and so does a pair that is mapped to another symbol. That is how an operator withdraws trust from one.

Format: a saved source's key also has digests of its name and vendor, and a quote has one more flag. In an older file, a source with changed settings is found by its index.
