# CO613: the loss of both files of the current committee could stop a running node

- **State:** fixed
- **Found by:** a model, in [the audit of exits](../verify-before-adopting.md)
- **Test:** `TestAppendNeedsNoFileOfTheCommitteeInOffice` (`internal/store`)

**How it showed.** Only in the test. `Append` requires the committees of its round. Reads of 32 other committees could evict the current one from the cache, and if both of its files were lost by then, the append failed.

**Cause.** The cache evicted at random.

**Fix.** It keeps the next and the pending committee of the newest round. The scrub rewrites their files from there.

**Cost.** None.
