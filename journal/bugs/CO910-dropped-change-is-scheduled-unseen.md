# CO910: a dropped change could be scheduled again without a wait for its handover

- **State:** fixed. No release has it.
- **Found by:** [a review](../review-time-budget.md) (a model), by reading. It was shown on `signing.State`, and not on processes.
- **Test:** `TestHandoverIsAwaitedAfterApprovalsOfADroppedChange` and `TestDroppedChangeIsAssumedApprovedForOneWindow` (`internal/protocol/signing`)

**Symptom.** A member opens a slot above a handover, so it can commit and reveal there under the former committee. The case needs an outage, and members that sign two commits.
With epochs of 10 rounds at 1 s, and a change that is pending for round 10:

1. A slot has a quorum of commits for round 2, which cannot hand over, so the next slot opens. After the outage, its seal has round 15, from late honest commits and second commits of faulty members.
2. The honest members commit for round 18 in the next slot. Their tip still has the pending change, so they approve it.
3. Round 15 has too few sealed members, and drops the change. Round 18 therefore schedules it again, for round 20.
4. Round 18 is no scheduling round, so `MayHandOver` rules out a handover in round 20, and the slot above it opens.

**Cause.** The [fix of CO312](CO312-waits-before-an-epoch-boundary.md) assumed that no slot opens above one that drops the pending change. That holds only if the seal has the round of the quorum of commits.

**Fix.** `MayHandOver` relies on the scheduling rounds only if none of the last K headers has a pending change. Those are all tips on which an open slot can have been open.
If the member lacks one of them, or a restart lies among them, it assumes a pending change.

**Cost.** In the first window after a dropped change, a restart or a jump, an epoch's last slot waits for earlier reveals, as it did in 0.3.0.
