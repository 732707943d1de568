# Review of the fence and of restarts

A model-made review by reading, of `signing`, `restart`, `restart/policy` and their callers in `replica`. Its author had not written them.
It looked for two values of a round, a false `skipped`, a lost served round, a halt within budget and an excluded timely report.
The two schedules below were derived from the code and not run.

## Findings

**1. A false `skipped` after a rollback across a dropped handover.**

1. Round h is due to hand over. Its complete block H approves the change again. Snapshots of a quorum's disks are taken while their logs hold the reveals of H.
2. The height decides another block, without the last reveal and so without a quorum of approvals. The old committee certifies h + 1 and h + 2.
3. The quorum returns to its snapshots, and the others are unreachable. Restart e chooses H, the highest ballot.
4. A handover keeps its incarnation, so the new committee's first header has `previous_round` h and proves h + 1 and h + 2 skipped.

The stated assumption covered only a *completed* handover. The simulator admits this schedule, but needs a snapshot within one round trip.
A header cannot carry e, because the new committee may already run on the certificate of H. So the assumption must cover every round in which a handover was due.

**2. Ticks that cross a handover are all echoes.** The argument for the tick bound needs more than W/3 of the *signing* committee to have ticked by their own clocks.
Pending members echo the departing committee, and those ticks count after the handover. If the departing clocks are a period ahead of all new ones,
a new member can sign stamp s, roll back together with a quorum, and get tick bounds of s - 1. It needs the rollback within the clocks' difference of the handover.
The same wider assumption covers it.

## Attacks that failed

| Attack | What stops it |
|---|---|
| A seal that jumps far beyond its stamp, and then a restart below its round | `highestRound` covers each voted or final seal. After a rollback the fence does, because the round was ticked |
| A round of the old incarnation that is certified after the restart | Its signers voted before they entered, so their entries name it |
| A fast-final block against a later notarization | The inclusion rule leaves no other block to notarize |
| A forgotten promise to a restart | The request raised the tick bound, so the fence lasts until a round of that number is stored |
| A backward step, and then a forward one to elsewhere | Any forward step that is no return starts the fence again |
| A restored fence that is too low | It returns only with the clock that had set it, and the horizon then refuses the same rounds |
| A served round that returns as an uncertified base | One of its signers is in the answering quorum, so the base is at or below the caught-up height, and `mayHaveServedBase` holds |
| False claims of rounds, ballots or readiness | Each costs one stall timeout, and requests do not rise meanwhile |
