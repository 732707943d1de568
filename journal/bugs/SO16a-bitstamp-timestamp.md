# SO16a: the Bitstamp preset ignores the ticker's timestamp

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestBitstampUpdatesThatAreDatedMinutesBackDoNotVote`, `TestBitstampKeepsItsSavedHistory` (`internal/feed`)

`sources/bitstamp_preset_ignores_timestamp` certified 100 for 90. The preset now has `timestamp_path = "timestamp"`.

A source's key in `quotes.bin` covers its paths, so the one-line fix would have discarded the saved history of a rate's vendor at the upgrade. The key omits this default.

Cost: a proxy that removes the field now gives `invalid_timestamp`.
