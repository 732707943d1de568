# ST604: one missing transcript makes a gateway read its later history again and again

- **State:** partly fixed. It remains if over 16 rounds arrive during one fetch, or if several arrive and no upstream has one of the last 16 transcripts
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** `TestShortCatchUpWithItsTranscriptsStartsNoBackfill`; expected failure: `TestKnownCatchUpsWithoutTranscriptsResetTheBackoffOfTheBackfill` (`internal/gateway`)

**Symptom.** At a period below the round trip to its upstream, a gateway reads 43 MB/s at round 2,500, and more with every round.

**Cause.** `followTranscripts` reset the backoff of `fillTranscripts` whenever two rounds arrived during one attempt, and that task reads every header from the oldest missing transcript on.

**Fix.** `followTranscripts` fetches the last 16 rounds itself. It now wakes the other task only if a catch-up is longer, or leaves one of those transcripts missing. That has no cost.

**What remains.** Each of those two wakeups still reads every header from the oldest missing transcript on. Without the second, a transcript that leaves the last 16 rounds would wait for up to a minute. Keeping the missing heights as ranges, with a backoff for each, is left to try.
