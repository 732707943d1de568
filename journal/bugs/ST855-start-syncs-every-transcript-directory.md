# ST855: a start synced every transcript directory

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead on 0.3.0
- **Test:** `TestStartSyncsOnlyTheRecentTranscriptDirectories` (`internal/store`)

**Symptom.** A gateway gains 7,700 directories a year at a period of 1 s, and each start synced them all.

**Cause.** A killed process can leave a rename that is not durable, and the store did not ask where.

**Fix.** Each completed write has synced its directory, so only the last modified ones can hold such a rename. A start syncs 31 of those, and the directory of the highest rounds.
