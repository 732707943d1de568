# CO16: one outsider keeps a validator that restarts without a quorum from serving its last round

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFetchingEndsWithTheTimeoutOfTheOnlyClaimant` (`internal/protocol/blocksync`), `TestFetchWithoutProgressDoesNotHideTheLatestRound` (`internal/node`)

**Symptom.** In `core/outsider_hides_last_round`, the latest price was 503 for 60 s instead of 3 s.

**Cause.** The node refuses that read while its first request for a round is open. The request counted as open for as long as no second one could be sent,
and the only claimant was barred for its forgery.

**Fix.** The request ends with its timeout. New claims could still start new first requests, so the refusal also ends 8 s after the last verified progress.

**Cost.** A node whose catch-up stalls for 8 s serves its newest round, marked stale.
