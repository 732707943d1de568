# Led price heights

T is the unit (270 ms), and Δ the longest one-way delay (112 ms). Cells are the price age's p50 / p99 in ms, simulated with 120 members and 400 pairs at 1 s, with the flags of [overlap.md](overlap.md#results).
Each is one run of 30 to 40 rounds, so p99 is nearly the slowest round. At 1 s, no run skipped a round, missed a deadline, lost a price or omitted a timely report.

**Problem.** Under attack a price height took 0.85 s after its parent, so a backlog drained by only 0.15 s per round. The p99 targets are 1,400 ms under mixed faults and 2,000 ms under attack.

## Each change, on seed 1

`bench --timeline` showed three waits that served nothing. Each row includes those above it.

| Change | `slow-late-proposals` | `slow-entries-with-one-holder` |
|---|---|---|
| Before | 2,765 / 2,876 | 2,462 / 2,801 |
| 1. The minimum grace of T/2 runs while the height waits for its parent | 2,508 / 2,796 | 2,420 / 2,767 |
| 2. A leader with every entry proposes at the nullification | 2,480 / 2,761 | 2,402 / 3,095 |
| 3. A member that skips view 1 nullifies a split view 0 at once | 2,297 / 2,743 | 2,349 / 2,766 |

I had expected the leader's collection to cause the backlog. It was change 1: the collector first looked at its reveals when the parent arrived, and then gave them another T/2.
Change 2 alone gains little, because the nullification came as late as the sets. Change 3 moves the nullification forward.

In these runs, change 2 also applied to seals, and left the leader's own weight out of the quorum of announcements. The final rule counts it, and applies only to price heights, where an entry has one version.

## Results, on seed 4507

No tuning used this seed.

| Workload | Before | After | Target p99 |
|---|---|---|--:|
| Healthy | Not run | 492 / 500 | 500 |
| Two stalls | 755 / 1,114 | 755 / 1,114 | 1,000 |
| Mixed | 1,369 / 2,040 | 1,315 / 2,218 | 1,400 |
| Scripted third | 2,175 / 2,840 | 2,116 / 2,752 | 2,000 |
| `slow-late-proposals` | 3,109 / 4,214 | 2,368 / 2,706 | 2,000 |
| `slow-entries-with-one-holder` | 2,519 / 2,795 | 2,416 / 3,105 | 2,000 |
| `slow-late-proposals` at 500 ms, with 40 members and seed 4508 | 2,782 / 4,331 | 2,767 / 4,050 | |

**Every target under faults is missed.** Two p99 figures are worse. In both, the slowest round had a failed view 2: one honest member did not vote in time under attack, and the leader proposed 0.3 s late under mixed faults.
The runs of the old code had such a failure too, in the fifth row. These runs are too short to compare the rates.
The gain is the backlog: a price height now takes about 0.7 s (0.65 to 0.8 s in the timelines) after its parent, and the rounds after a failed view recover twice as fast. A period of 500 ms still backs up under attack.
There, both builds omit the same number of timely reports, 16 of 1,620. The simulated launch is known to do that in the first two rounds; I did not check which rounds these were.

## The limits

These are typical times from the timelines, in ms.

| Step | Attack, seal | Attack, price | Split, seal | Split, price | Why it stays |
|---|--:|--:|--:|--:|---|
| Grace interval | 457 | 412 | 350 | 302 | Inclusion. A faulty member may claim to be at the antipodes |
| The sets reach the leader, or each other | 275 | 250 | 185 | 185 | One withheld entry denies change 2, and the quorum may need the holder of any other |
| Proposal | 65 | 110 | | | One delay, with reveals |
| Notarization and finalization | 330 | 350 | 210 | 200 | Two delays. Under attack every honest vote is needed, at 1% loss |
| **Round** | | **2,250** | | **1,430** | |

So with two agreements in sequence, an attacked round exceeds its target with honest leaders and no failed view. So does a benign round in which both heights split, which is common under mixed faults.
Reaching either target needs the price height's grace interval to overlap the seal's agreement. Beyond those floors, p99 has three causes:

- The first rounds of an attack, before members skip view 1, take up to 500 ms more.
- About a tenth of the heights need a leader under mixed faults, which adds 400 ms.
- A failed view 2 adds 400 to 800 ms.

With stalls, no height needed a leader, so none of this applies. Their p99 is a stall plus a grace interval, and was not traced further.

## What failed

Under mixed faults, view 1 fails when members vote for different unions. I suspected the announcements of slow members, which reach the others one by one.
[The patch](variants/union-of-prompt-announcers.patch) has these variants; an environment variable selects them.

| Union, mixed faults, seed 1 | Led heights of 80 | Price age |
|---|--:|---|
| Of all announced sets | 4 | 1,314 / 1,687 |
| Only of announcers whose own entry half of the announced weight has frozen | 5 | 1,305 / 1,784 |
| The same, fixed at the start of view 1 | 5 | 1,305 / 1,784 |

Neither helps, as with the [earlier thresholds](union-view.md). Committees of 40 and 60 members were no guide: they seldom need a leader under those faults.

| Not built | Reason |
|---|---|
| Announce the set of reveals before the parent is published | After change 1, a period of 1 s has a backlog only after a failed view. It would leave about 0.6 s per height, which is still too slow for 500 ms |
| Votes on sets, with separate shares on headers | It is what 500 ms under attack needs, and it changes the ballots of restarts |
| Deny the longer grace interval to a member that has missed it before | A faulty member can deliver its entry just in time instead |
| Another choice of leaders | With incumbents, the failed views that I looked at all had honest leaders |

## Progress and inclusion

No voting rule changed, so agreement holds as before, and every vote passes the inclusion rule.

1. The freeze still follows the grace interval, and T/2 after enough reveals. Only the moment of the second is now observed. Faulty reveals can advance it no more than without a backlog.
2. A block of every sealed reveal contains every frozen set, so only a lock can refuse it. The previous view is nullified, and the leader still repeats its highest notarization.
   It no longer waits for a notarization that one member holds from two views back. The bound of two failed honest views does not rest on that wait. A faulty member can withhold its reveal, which restores it.
3. A member may nullify at any time, and the leader's start still counts from the latest possible freeze. While members skip view 1, one false vote can now end view 0, as one withheld entry could before.
   A complete price block is still final by its notarization.

The simulator's tests and stored attacks pass, as do 2,000 fresh seeds at 1 s and 500 ms. `slowest` was not run against the new rules.
