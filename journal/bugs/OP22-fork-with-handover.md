# OP22: a fork with a handover on one branch raised no alarm in `restore` or on a validator

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRestoreFindsAForkBeforeTheHandoverOfOneBranch` (`internal/home/restore`), `TestConflictUnderAnotherCommitteeIsTracedToAProvableFork` (`internal/node`), `TestOneProvableRoundSufficesForTheForkSearch` (`internal/store/ingest`)

Shown by `operator/fork_with_handover_raises_no_alarm`.

**Cause.** Both compared one round, which a committee of the other branch had signed. Only the gateway searched further back, and it stopped
at a damaged round.

**Fix.** All three use `ingest.SearchFork`. It steps back by growing distances, because peers limit repeated requests, and searches both
sides of a missing round. A validator notes each peer whose sync response contradicts its tip, and searches in its repair task. No message
or rule of the protocol changes.

**Cost.** A validator decodes the first round of each sync response twice. A false claim causes at most 96 requests, and such claims take at
most half of a validator's time for repairs.
