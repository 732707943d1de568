# SO27: a quiet quote of a late source is live

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestQuietQuoteOfALateStreamSetsNoPrice` (`internal/feed`)

A quote had only the delay of its own last update. That of the newest update of its source now applies too.
