# A leaderless vote for the union of the sets

Δ is the longest one-way delay (112 ms on `wan5`), T the unit (270 ms), and F the freeze at the end of the grace interval.

## Problem

One entry that arrives within Δ of F reaches some members before their freeze and others after it. Members then idled for T, nullified, and ran a
leader's view: 510 ms per height. On noisy machines that set a healthy network's p99 (1,538 ms). With slow links of any delay, half of all heights split.

## Method

`oracle-sim bench --members 60 --packet-cost 200us --pairs 20 --rounds 40`, which has the CPU load of 120 members at a quarter of the cost. Cells are p50 / p90 / p99 in ms.

| Workload | Further flags |
|---|---|
| Stalls | `--uneven --absent 2 --stalled 3 --fault-window 800ms` |
| Mixed | `--loss 0.01 --uneven --absent 2 --rotate --paused 7 --slow 5 --crashed 3 --slow-delay 50ms --slow-delay-range 450ms --slow-mbit 0` |
| Attack | `--loss 0.01 --byzantine 19 --attack slow-late-proposals.json` |

## Designs

Seed 1000, which no tuning used; 640 rounds, and 320 under attack. The attack was tuned against the first row only.

| Design | Stalls | Mixed | Attack |
|---|---|---|---|
| 0fe89c5 with the fixes of the halts | 721 / 1,183 / 1,428 | 1,555 / 2,041 / 2,386 | 2,336 / 2,440 / 3,103 |
| 0fe89c5, leaving view 0 after T/2 (`early-nullify.patch`) | 721 / 1,100 / 1,633 | 1,449 / 1,895 / 2,407 | **2,132** / 2,317 / 3,067 |
| The repaired majority view (`combined.patch`) | 722 / 959 / 1,408 | **1,194** / 1,449 / 1,864 | 2,256 / 2,332 / 2,705 |
| **Union view**, with the changes to leaders | 721 / 942 / **1,176** | 1,275 / 1,466 / **1,821** | 2,452 / 2,535 / **2,646** |

The union view won on rules more than on speed. It needs one change to voting: `nullify` in view 0 starts view 1 without a certificate. The proof of agreement never used that
certificate. The inclusion rule is untouched, because the union contains each voter's set, and there are no ties. The majority view needed a leader at 68 of 1,280 mixed heights, and
the union at 22. The majority view was to be adopted only for 15% more at p99 on machines. It is not ahead in simulation, so it was not run on machines again.

An earlier "leaderless view 1" (latency-variants.md) waited for the nullification first, which cost the Δ that this one saves.

**The cost** is 115 ms at p50 under attack, and a fifth more CPU time there. One false announcement fails view 1.

## Tuning, each by itself

Mixed, 320 rounds, unless stated. p99 is the fourth slowest round, and moves by 200 ms between seeds, because about 1% of the rounds need a leader.

| Change | Result | Verdict |
|---|---|---|
| First prototype: leave view 0 once all announcements are in | 1,259 / 1,696 / 2,079; stalls p99 1,464 | Announcements precede the votes in their packets, so members left a view that was about to be notarized |
| Leave once a quorum has voted and no set can win | 1,232 / 1,686 / 2,016; stalls p99 1,302 | I expected this to be the gain. The union then lacks a distant region's entries |
| A timer only, of 10T/16 to 15T/16 by whether a set can win | 1,261 / 1,434 / 1,775; stalls p99 1,139 | |
| One timer of 12T/16; of 14T/16 | 1,289 / 1,407 / 1,601; 1,323 / 1,461 / 1,701 | **11T/16 kept** |
| Leave at once if no set can win and the union lacks nobody | Stalls, 640 rounds: p99 1,301 to 1,090 | **Kept** |
| Include an entry only if 3%, or 6%, of the weight announced it | p99 1,804; 1,879, against 1,775 | No gain |
| Ignore announcements sent 60 ms after the own, by half the round trip | p99 1,896 | No gain |
| Also wait for a quorum's votes | 120 members: 1,615 against 1,617 | No gain |
| End of view 1 at 18, 20 or 22 T/16 after the latest freeze | 640 rounds: p99 1,615, 1,603, 1,614 | **18 kept**: each T/16 costs 32 ms per attacked round |
| Without the repair after the freeze | p99 1,888 against 1,573; attack p50 2,428 against 2,443 | Kept |
| Without forwarding a nullification to 3 neighbors | Attack p99 3,335 against 3,287; with rotating faults 3,294 against 3,204 | Kept; within the noise, but lower in both |
| Without the cap of 7T/4 on a view | Attack maximum 4,542 against 3,987 | Kept |
| One incumbent instead of four | Attack p99 3,673 against 3,287; with rotating faults 3,614 against 3,204 | Kept |
| Waiting for a candidate's late announcement | Not measured: view 1 now outlasts that wait | **Deleted** |
| The catch-up interval's minimum of 2T | On machines at a 2 s period it delayed the round after a slow one by 290 ms. No change in simulation | **Deleted** |
| A slow path that starts 0.5 ms later per member above 120 | 300 members, 24 rounds: healthy p99 687 against 743, mixed 1,498 against 1,426 | Not adopted |

## What still needs a leader

- A set has a bare quorum, and its last vote comes late. Some members finalize it while others have voted for the union.
- A member on a slightly slow link freezes late, holds an entry that nobody else froze, and its announcement arrives as the others vote.
  With 30% of the weight away, its vote or theirs is needed. On machines, at a 2 s period, this failed 3 of 11 split heights.

## Rejected on paper

| Idea | Reason |
|---|---|
| A stalled member holds its entry until it is clearly late | It cannot tell when the finalization reached its socket, so it would withhold reveals that are in time. It does nothing for slow links |
| Skip view 1 after heights that needed a leader | It gains 340 ms against an attack that never pauses. One that lets a height succeed now and then keeps its p99, and a benign failure costs more |
| Propose with the `nullify` vote | A withheld notarization forces the leader to wait as long as now |
| `finalize` votes of the slow path through 30 drawn aggregators | One of three or four steps per height would have a quarter of the packets. Not built: the votes also carry the certificates that the progress argument needs |
| Ticks promised with the previous reveal | About 10 of 63 ms of CPU, and none of it on the path of a price. A member that stalls while it reads the promises would be late in the next round |

## The floor under attack

Per height: 380 ms of grace, because a faulty member can claim to be at the antipodes; 305 until the leader has the sets; then nullification, proposal, notarization and finalization,
which take 150, 90, 170 and 130 ms when every honest vote is needed and 1% of the packets are lost. With the 85 ms before the seal's grace interval that is 2,535 ms,
before any faulty leader. A p99 of 2,500 ms needs a design without the second agreement.

## On machines

[measurements.md](measurements.md) has the runs. Stalls gave a p99 of 1,229 ms and mixed faults 1,818, both over 300 rounds and both above their targets. At a 2 s period under mixed faults no round
is skipped, but lateness accumulates: a disputed round that starts late takes about as long as the period. The tick rule of 0fe89c5 would have skipped rounds there instead.

## Members that freeze late

At a 2 s period on machines, 21 of 90 heights needed a leader. In most, 10 to 25 members froze 100 to 400 ms late, with entries that nobody else had frozen, and their announcements arrived as the others voted.
Leaving rare entries out of the union moved that boundary without removing it ([slow-path-packets.md](slow-path-packets.md), which also has the workloads).

The cause is at the sender: a late member has no reason to freeze those entries. Once a third of the weight has announced, it now freezes exactly the union of their sets, as soon as it holds them.

| 60 members; p50 / p90 / p99 in ms, and led heights | Before | After |
|---|---|---|
| Crowded, 240 rounds | 1,269 / 1,724 / 2,087; 52 | 1,252 / 1,436 / 1,770; **6** |
| Mixed, 480 rounds | 1,243 / 1,407 / 1,559; 4 | 1,243 / 1,396 / 1,531; 2 |
| Stalls, 160 rounds | 722 / 906 / 1,066; 0 | 721 / 899 / 1,068; 0 |
| 19 Byzantine members, 80 rounds; with the stored attack | 2,057 / 2,240 / 2,857; 2,221 / 2,296 / 3,179 | 2,042 / 2,229 / 2,857; unchanged |

No timely report was lost. In Crowded the median round counts 48 members instead of 49, because late entries are no longer added by chance.

**Inclusion.** Within budget, members that are faulty or not timely have less than W/3, so one of those announcers is honest and timely. By induction its set has every timely entry, and so has the union.
Beyond the budget the union still contains an honest member's set, which was frozen after that member's extra grace or cutoff.
That was not enough: the [review](review-votes.md#the-fault) turned the rule off during extra grace.
**Progress.** The member freezes no later than before, and no earlier than the first honest announcer, so the bounds on the spread of the freezes hold.
A faulty member can announce an entry that nobody has. The member then waits for its own grace interval and freezes everything, as before.
