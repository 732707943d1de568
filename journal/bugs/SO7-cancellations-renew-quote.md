# SO7: cancellations keep a busy pair priced

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCancellationsDoNotKeepABusyPairPriced` (`internal/feed`)

Each cancellation renewed the timeout, for up to 4 minutes. New orders now have their own learned timeout, and only they end a suspicion. Counting only new orders for a whole source failed: it delayed the detection of a freeze of last trades at a period of 1 s.
