# SE3: a run was not repaired at all if the source lacked its first round

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRoundsAfterOneThatTheUpstreamLacksAreRepaired` (`internal/gateway`), `TestSuffixOfARunIsRepairedWithoutItsParent` (`internal/store`), `TestForgedSuffixStoresNoRoundAndNoCommittee` (`internal/store`)

`serving/partial_run_is_never_repaired`: 39 rounds that the upstream had stayed 503.

**Cause.** A repair began only at an intact parent.

**Fix.** `RunRepair.SkipToHeight` continues without one; the hash link to the intact successor authenticates the rounds. A gateway and
`restore` skip to `next_round` or bisect, and a validator bisects. Without the parent, a pair's last price is unknown, and storing 0 would
claim "never priced". The record refers to the parent instead, and `LastPriced` follows such references.

Staging also stops 256 MiB before the disk is full, and the repair then takes a shorter end of the run
(`TestStagingLeavesDiskSpaceForAppends`).

**Cost.** 4f00945 would misread such a reference after a downgrade. Rounds before one that no node has cannot be linked, and stay damaged.
