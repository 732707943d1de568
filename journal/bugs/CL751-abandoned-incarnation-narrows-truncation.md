# CL751: a restart from an abandoned incarnation drops rounds below the reported range

- **State:** open
- **Found by:** an independent tester (a model), with both SDKs on real validators
- **Test:** `TestKnownRestartFromAnAbandonedIncarnationNarrowsTheRange` (`client`), an expected failure

**Symptom.** The validators run from old snapshots, then from their newest disks, and then from the disks of that first restart. A client reports the truncation, but its range omits the rounds between the two bases.

**Cause.** `BaseRound` is the last round of the served chain before the checkpoint. That round belongs to a restart which the client's chain never had, and which had dropped earlier rounds.
As in [KN10](KN10-restart-hides-a-fork.md), the checkpoint cannot show that the base is not its ancestor.

**Fix to try.** Keep the numbers of the chain's restarts with the checkpoint. While the base's incarnation is not among them, lower `BaseRound` to the base of that restart.
Without that list, the same step whenever the checkpoint is of a later incarnation than the base gives a range that is right, but sometimes too wide. Neither was built, for lack of time.
