# ST604: one missing transcript made a gateway read its later history again and again

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** `TestShortCatchUpWithItsTranscriptsStartsNoBackfill`, `TestNewMissingTranscriptsHaveTheirOwnBackoff` (`internal/gateway`)

**Symptom.** At a period below the round trip to its upstream, a gateway read 43 MB/s at round 2,500, and more with every round.

**Cause.** `fillTranscripts` remembered only the oldest missing height, and had one backoff. Each wakeup reset that backoff, and read every header from that height on.

**First fix.** `followTranscripts` stopped waking it after a short, complete catch-up. Longer or incomplete ones still caused the scans.

**Fix.** A wakeup searches only the new rounds. Missing transcripts are ranges, grouped by their number of failed attempts, and each group has its own timer. So a new failure is retried after 25 ms, and an old one after a minute.

**Changed test.** The expected failure counted wakeups, which are now harmless. Its replacement counts the requests for an old and for new transcripts.
