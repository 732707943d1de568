# SE24: read errors discarded intact transcripts

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnreadableFilesAreServedAgainOnceTheDiskRecovers` (`internal/store`), `TestIntactTranscriptThatAnEarlierReleaseRenamedIsServed` (`internal/store`)

`operator/transient_eio_discards_transcripts`: after one faulty start of each validator, none had the reveals.

**Cause.** EIO was handled like a failed checksum, which renames the file to `ROUND.damaged`.

**Fix.** An unreadable transcript keeps its name, and its request gets 503. A gateway still fetches it again. A renamed file is served if it
is valid.
