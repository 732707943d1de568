# ST853: a series page read every block of a range that does not list its pair

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead on 0.3.0
- **Test:** `TestScanOfAnUnlistedPairReadsNoBlockOfAnArchive` (`internal/store`)

**Symptom.** A page checks its 2 s only between items, so such a range had no bound but the length of the history.

**Cause.** The scan produced an entry for each round, and dropped it.

**Fix.** It skips each archived hour whose committee lacks the pair, so an archive costs its directory and its list of pairs. A page without items cannot be cut instead, because both SDKs refuse one.

A long candle needed no change: it has at most 31 days, and uses the summaries of the hours.
