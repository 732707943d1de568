# ST603: at 16,384 pairs, a gateway's backfill from a validator stalled

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** `TestValidatorAdmitsConcurrentHistoryRequestsAtTheMostPairs` (`internal/api`), `TestPageKeepsItsFirstPartDuringAnOverload`, `TestBackfillResumesSoonAfterALongOverload`, `TestPageOfLargeRoundsFitsInOneResponse` (`internal/historysync`)

**Symptom.** A gap of 1,200 rounds was still open after 160 s. It did not repeat on idle cores.

**Cause.** Every history request counted as a transcript of at least 120 members, so from 3,200 pairs on it took all slots of a validator. The gateway's own transcript requests were refused, and their `Retry-After` suspended the backfill.
That discarded its partial page, and backed off for a minute or more. A page downloaded 256 rounds, and kept 64.

**Fix.** A response takes slots by the memory of its own kind, and at most half of them. A page is what one response holds. A source repeats a request twice after `overloaded`, and that refusal never lengthens a task's backoff.

**Cost.** A validator can hold two of the largest transcripts at once, instead of one. A gateway asks an overloaded upstream about once a second for each task.
