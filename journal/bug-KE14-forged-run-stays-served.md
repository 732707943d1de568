# KE14: a stored run of forged rounds stayed served, and could not be repaired

- **State:** partly fixed. Forged rounds that release 0fe89c5 stored in a repair are served until the scrub reaches them; `oracle restore` scans a validator at once.
- **Found by:** an earlier review (a model)
- **Test:** `TestStoredRunOfExpiredKeysIsReplaced` (`internal/store`), `TestKnownForgedRunIsServedUntilTheScrubReachesIt` (`internal/store`)

**Cause.** The scrub rejected only the last round of the run, and its replacement did not extend the forged parent.

**Fix.** All rounds up to a contradiction by expired keys count as damaged. After each repair, those that a hash links to the newest round
again are served again.

The window before the scrub remains. Only a read of every later round proves an old one, so closing it would refuse history after each start
until up to 10 GB per year had been read. That was not built.

**Cost.** The history before the contradiction is 503 until it has been fetched again, and for good if no node has it.
