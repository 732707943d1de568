# OP103: a checkpoint cannot be renewed from a validator that started from one

- **State:** open. A validator that started from a checkpoint after a handover answers `pruned` to a client with an earlier root of trust. The manual now says to prefer a gateway.
- **Found by:** an independent tester (a model)
- **Test:** `TestEmptyNodesJoinAfterTheWholeGenesisCommitteeHasStopped/KnownValidatorFromACheckpointLacksEarlierHandovers` (`test`)

**How it shows.** `operator/checkpoint_renewal_fails_on_renewed_validator`: `oracle checkpoint` fails with "this node started from a checkpoint, and has no handover of committee". No answer is wrong.

**Cause.** Only gateways and `oracle restore` fetch the earlier handovers, over HTTP. After a restore of that validator, the script's renewal passes.

**Why it stays open.** Validators would need a new background fetch from their peers. It was not attempted.
