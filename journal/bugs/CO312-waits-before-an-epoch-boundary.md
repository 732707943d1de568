# CO312: waits before each epoch boundary add up

- **State:** partly fixed. In an epoch of fewer than two windows (10 s), the last sample is still late if reveals take over half of the epoch. In an epoch of one round of 250 ms, a backlog can [skip rounds](CO1240-failing-views-exceed-the-frame-rate.md#seed-88100371).
- **Found by:** a review of overlapping rounds (a model)
- **Test:** `TestEpochBoundariesDelayNoSample`, `TestWaitsForCommitsBuildNoBacklogInShortEpochs`, `TestApprovalAtTheEndOfAnEpochHandsOverInTheNext` and the expected failure `TestKnownBoundariesOfShortEpochsDelaySamples` (`internal/protocol/scenarios/pacing`), `TestHandoverIsAwaitedExactlyAfterReportsThatMayApprove` (`internal/protocol/signing`)

**Symptom.** With reveals held for 1.5 s at a period of 500 ms, the epoch's last round is sampled 533 ms late. With epochs of 1 s and a faulty member, seals become sequential, and 2 rounds have no price.

**Cause.** A round that is 2 rounds before a boundary can schedule a change for it. The boundary's slot cannot commit, and the next cannot open, until that round's reveals show that it has not.

**First fix, undone.** [The distance became K + 1 rounds](../pacing-clock.md). That is a field of the signed header, and 0.3.0 had been released with 2, so [its rounds failed their audit](OP700-release-changed-without-a-version.md).

| Option | Verdict |
|---|---|
| A signed format 3 | Not built. Every SDK and deployed contract would need an upgrade, for a delay at periods below 5 s |
| Verifiers accept both distances | Not built. `oracle audit` of 0.3.0 would refuse new rounds, and a round in flight at the upgrade could have two headers |
| **Honest members leave scheduling approvals out of the rounds that share a window with the handover, and `MayHandOver` relies on that** | Built. It keeps the format. At most half of an epoch is left out, so short epochs keep a part of the wait |
| Each commit says, unsigned, that its report has no approval, and a quorum of those rules out a change | Rejected on paper. It would cover short epochs. But beside one honest approver, faulty members could complete that quorum at some members only, which would then commit without the others |

**Fix.** The backlog ended with the [time budget](../time-budget.md): a late round no longer waits for commits. The late sample ended with the scheduling rounds. Both regression tests have their original limits, workloads and seed.

- *One committee.* `Height.Commit` removes the approvals outside a scheduling round, unless the tip has a pending change. A header schedules only with approvals of a quorum, from reports for its own round, and only on a parent without a pending change.
  A change that is pending at an honest member's tip is still pending at that slot's parent, because no slot opens above one that may hand over or drop it. So such a header has only faulty approvals, which are no quorum.
  That missed a seal for another round than that of its quorum of commits: see [CO910](CO910-dropped-change-is-scheduled-unseen.md).
- *Progress and inclusion.* The rule depends on the round alone, so faulty members can neither withhold anything from it nor show something to one member. A change of pairs is due for 4H rounds, needs 3H, and loses K - 2 < H of them.
- *Upgrade.* Release 0.3.0 approves in those rounds. All members switch together, and the restart that follows discards the open slots.

**Cost.** At periods below 2.5 s, a change that gets its quorum in the last window of an epoch takes effect one epoch later. Before, that applied to the last 2 rounds.
