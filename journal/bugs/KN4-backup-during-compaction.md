# KN4: a backup during compaction lacked rounds

- **State:** fixed
- **Found by:** a model, by reading
- **Test:** `TestCompactionChangesNoFileWhileABackupHoldsItsLock` (`internal/store`)

**Symptom.** A copy listed `rounds/`, compaction then wrote an archive and removed the segment, and the copy had neither. Packs did the same to transcripts. The manual only asked the operator to notice a vanished file.

**Cause.** Nothing told the store that a copy was running.

**Options.** A delay before each removal protects only a copy that is shorter than the delay, and a year at 4,000 pairs is 250 GB. A check afterwards finds the loss, but a copy that takes longer than a span (68 minutes at 1 s) would fail at every attempt.

**Fix.** The backup holds a shared `flock` on `rounds/`. Compaction and retention run only under the exclusive lock. They release it in each pause, about every 10 ms, so a backup need not wait for a long pass, and they end the pass if they cannot take it again.

**Cost.** Rounds and transcripts stay uncompressed during a backup, and the node logs that once a minute. A truncation does not wait, because the protocol must not depend on a backup.
