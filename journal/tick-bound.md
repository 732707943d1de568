# A tick bound for every committee (CO453)

**Problem.** The fence relies on the members whose own clocks allowed a tick. After a start, such a member bounded its earlier ticks by its clock plus the lead of its *stored* committee.
The lead is 1 ms per member above 300 members, and an old disk can name a smaller committee than the one that ticked. The gap is at most 0.7 s at 1,000 members, and 3.8 s at 4,096.

**Reproduction.** [The script](scripts/rollback-to-a-shorter-lead_test.go.txt) hands over from 4 members to 340. One fast clock commits at the tick quorum, 340 ms before the sample time.
Then 339 members start from snapshots of the first committee, 334 ms before it, and fetch the handover from the last one. The simulator reported "node 0 sends two commits at height 9".
With the fix, it resumes. The two runs take 164 and 560 s, so it is no regular test. Copy it to `internal/protocol/scenarios/recovery`.

| Option | Result |
|---|---|
| A start assumes the longest lead | Built earlier and reverted. Every committee then loses a round if its power returns up to 4.1 s before that round is due |
| One lead for all committees | Not built. The lead keeps the ticks of a large committee from queueing before its commits, and every figure above 300 members was measured with it |
| A member raises its bound when it learns a handover | Not enough. It answers before it has fetched that handover, and only the first answer counts |
| The answer holds the bound for every committee size | Chosen. It costs one varint |

**Rule.** A lead is at most a third of the period and never falls with the size. So the rounds that were due at a start under any two committees differ by at most one.
An answer names the higher one, and the least committee size for which that was due. The asking member selects by the committee in which it wants to sign.

**Agreement.** A signature with stamp s under committee C follows ticks or requests that the clocks of more than W/3 of C allowed with C's lead. One of those members is in every answering quorum.
Either its present process has ticked s, or its start followed that tick on a clock that has not gone back. Then s was due at that start with C's lead, which is the value that the asking member selects.
No step reads the answering member's disk. The other two bounds use the horizon, which always had the longest lead.

**Progress and inclusion.** If the stored committee is the current one, or both have at most 300 members, the selected bound equals the earlier one. Otherwise it is the bound that a current disk would have given.
A faulty member could already answer any round, so the size gives it nothing new.

**Tests.** `TestAnswerAfterAStartCoversTheLeadOfALargerCommittee` (simulator), `TestClockRoundCoversTheLeadOfEveryCommittee` and `TestTickBoundDependsOnTheSizeOfTheCommittee` check the three parts.
`TestPowerLossResumesWithTheFirstDueRound`, which the first option failed, is unchanged.
