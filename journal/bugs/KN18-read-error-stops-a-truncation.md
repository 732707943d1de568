# KN18: a truncation stopped the validator at a read error, or filled its disk (also RV4)

- **State:** fixed
- **Found by:** models, by reading
- **Test:** `TestTruncationSucceedsAndDeletesNothingThatAFaultHides`, `TestOrphansShareTheFilesOfTheirTranscriptsAndOutlastRetention` (`internal/store`)

**How it showed.** KN18 was a documented limit: if an I/O error hid a dropped round or its transcript, the store refused to truncate, and the validator stopped.
RV4 was found by reading: a truncation wrote each dropped transcript uncompressed, so a rollback of one day at 4,000 pairs and 1 s would turn 28 GB into 300 GB. The intact validators would stop with a full disk at each start.

**Cause.** A truncation had to read and copy everything that it dropped.

**Fix.** An orphan gets a hard link to its transcript's file or pack, which needs no read and no space, and which retention does not touch.
If a round is unreadable, or fewer than 256 MiB are free, the affected round files are linked into `orphans/dropped-…/`, and the truncation continues. A background task saves their rounds once it can.

Leaving the transcripts in place, exempt from retention, was rejected. A base can be a rival with the number of a dropped round, and its transcript would replace the orphan's.

**Cost.** A linked pack also keeps the other transcripts of its 256 round numbers. Orphans in a kept file are not listed until they are saved, which the log reports every 10 minutes.
Dropped rounds are still written uncompressed, one synced file each, while the protocol loop waits.
