# SE17: a gateway skipped a transcript that its upstream had

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestTranscriptsThatExistNowhereHideNoOther` (`internal/gateway`)

Shown by `serving/transcript_backfill_skips_window`.

**Cause.** After a window without success, it asked only for the newest missing transcript of each window, which may exist nowhere.

**Fix.** It probes only windows that lack all their transcripts, and also asks for a random one of them.
