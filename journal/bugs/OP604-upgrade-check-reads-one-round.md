# OP604: the check before the switch to format 2 read one round, and the switch needs all (also OP606)

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestRestoreChecksWhatTheSwitchToFormat2Needs` (`internal/home/restore`)

**Symptom.** With one damaged round at the only complete validator, the documented check passed, and the switch halted the chain (OP604). Validators that had started from checkpoints downloaded the history only after the switch, which skipped 5 rounds for two weeks of history (OP606).

**Cause.** The manual's step read round 1. The work that can fail or take long came after the step that cannot be undone.

**Fix.** Each validator runs the new `oracle restore` before the switch, and then continues on the old binary. For a store of format 1, that command now ends with the same `LoadTip` as the first start, and says not to switch if it fails.

**Rejected.** Deriving the leaves around one damaged round. The neighbors give both leaves, but no hash then links the earlier rounds, so the other validators would have to accept them by the certificates of retired keys. A return to the old binary after the switch is not documented either: that binary cannot read the new votes, so it could sign a second round at one height.

**Cost.** One more stop of each validator, one at a time.
