# SO207: a restart forgets a move in backdated entries

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestBackdatedFallOutlivesARestart`, `TestStateOfVersion2IsMigrated` (`internal/feed`)

The rest of SO111: 100 for 90 after the right vendor had failed. `quotes.bin` now has the times of skipped moves, as format 3. Formats 1 and 2 are still read.
