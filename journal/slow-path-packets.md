# Votes through aggregators after a dispute

T is the unit (270 ms on `wan5`). Cells are p50 / p99 of the price age in ms, modeled CPU time per round in ms, and "led", the number of heights that a leader's view decided.

## Problem

On a single-core machine a packet costs about 100 µs at each end, so an all-to-all step is 25 to 30 ms of CPU at 120 members and 70 at 300. A disputed height had four after its entries:
announcement, `nullify` with the union vote, `finalize`, and the decision. At 300 members under mixed faults, validators waited 1.3 s per round for their core.
The floor is five such steps per round: ticks, commits, reveals and two announcements.

## Method

`oracle-sim bench --pairs 20 --timeline --packet-cost 100us`; 60 members use 200 µs, which gives them the load of 120. Counts are for 120 members, and scale with the size.

| Workload | Further flags |
|---|---|
| Stalls | `--uneven --absent 3 --stalled 3 --fault-window 800ms` |
| Mixed | `--loss 0.01 --uneven --absent 2 --rotate --paused 15 --slow 10 --crashed 6 --slow-delay 50ms --slow-delay-range 450ms --slow-mbit 0` |
| Thin | Mixed with `--paused 22 --slow 7 --crashed 7 --slow-delay 500ms --slow-delay-range 200ms --fault-window 250ms --stalled 1`. 67 to 74% of the weight votes |
| Bare | `--loss 0.01 --crashed 39` |
| Attack | `--loss 0.01 --byzantine 39 --attack slow-late-proposals.json` |

About 1% of the rounds need a leader, so p99 jumps by 400 ms with one height more or less. The count of led heights is the better measure, and its standard error is its square root.

## Result

| Workload, members, rounds | Before (a0a1f7a) | After |
|---|---|---|
| Healthy, 120, 48 | 511 / 526; 100 | 511 / 521; 100 |
| Healthy on `cities30`, 120, 10 | 557 / 643; 125 | 551 / 597; 119 (design 2) |
| Stalls, 120, 160 | 734 / 1,119; 145 | 729 / 1,107; 117 |
| Stalls, 300, 20 | 854 / 1,187; 413 | 844 / 1,118; 312 |
| Mixed, 60, 960, seed 100 | 1,278 / 1,858; 195; 21 led | 1,268 / 1,735; 154; 15 led |
| Mixed, 120, 160 | 1,343 / 2,029; 219; 3 led | 1,323 / 1,901; 148; 2 led |
| Thin, 120, 160 | 1,222 / 1,865; 187; 3 led | 1,201 / 1,453; 139; 0 led |
| Thin, 300, 20 | 1,577 / 2,327; 509; 2 led | 1,486 / 1,703; 352; 0 led |
| Bare, 60, 160 | 892 / 1,005; 117 | 760 / 823; 97 |
| Attack, 60, 80 before and 240 after | 2,466 / 3,089; 406 | 2,443 / 3,146; 363 |
| A third withholds entries, votes and certificates, 60, 120 | 1,021 / 1,108; 169 | 1,006 / 1,065; 148 |
| **Machines**, `production-mixed`, 120, 24; before is 0107ae7 | 1,131 / 1,366; 158; 1,793 packets | 1,130 / 1,209; 145; 1,461 packets |
| **Machines**, `stalls` at a 1.5 s period, 120, 28 | 1,009 / 1,209; 116; 1,905 packets | 1,009 / 1,223; 96; 1,272 packets |

The rows with 960 rounds, Healthy on `wan5`, Thin, Stalls at 300, Bare and the withholding third also contain other changes that reached the main branch meanwhile. The attack was not retuned.
Only the rows on machines isolate the whole change, and so few rounds give no p99.

## Designs, in order

| Design | Measured | Verdict |
|---|---|---|
| 1. The elected aggregators of the fast path, with 3 or 6 subscriptions (`slow-path-elected-aggregators.patch`, on a0a1f7a) | Mixed, 60, 160 rounds: p99 1,979 and 1,752 against 1,584; CPU 146 against 196 | A region shares its aggregators, so it loses them together, and certificates from the next region come too late |
| 1a. Every member also forwards a certificate to 2 distant ones | p99 1,867 | No gain |
| 2. Subscribe to the 8 heaviest neighbors; everybody takes the first 3 of them that have announced | Mixed, 60, 320 rounds: p99 2,002 against 1,596 | I expected this to be enough. Paused aggregators were gone, and packet loss remained |
| 3. Aggregators also send certificates to each other, with 3, 4 or 8 per member | 7, 2 and 6 led against 2; CPU 145, 153 and 183 against 196 | **4 kept** |
| Design 3 at 120 members | Thin: 10 led with 4 aggregators and 9 with 5, against 3 | A loss. 60 members had hidden it |
| 4. Aggregators complete each other's quorums | Thin: 2 and 5 led in two versions | Not the main cause, see 5 |
| 5. An aggregator's `nullify` vote goes to its subscribers, and counts as a differing vote | Thin: 1 led; 1 with 3 aggregators | **Kept** |
| Design 5 without 4 | Thin: 3 led; p90 1,454 against 1,407; from `finalize` to the decision p97 183 against 153 | **4 kept**. All-to-all votes had 152 |

**Design 2** has no election. A member's aggregators follow from its subscriptions and from who has announced, which everybody knows, so a fault in mid-round needs no new status.
The earlier election needed two ticks to settle, and a claim was enough for a faulty member to displace honest aggregators. Now it needs weight and a short round trip.

**Design 4.** A lost entry or announcement blocks its TCP connection, so I estimate that 2% of the votes are late at each recipient. With a bare quorum at 120 members only a quarter of the recipients then have all of them.
Sixteen recipients per region almost always include one, and four do not. Two aggregators seldom lack the same vote, so one whose votes stall for T/16 sends its shares to its own aggregators, which are nearby.
The shares enter no tally: the receiver only tries them as a certificate. A faulty voter can give the sender an invalid share, so a failure blames nobody, and ends the repair for the height at the cost of one pairing.
This also works on the fast path, which is the gain of the Bare row. A test found that a `finalize` quorum was not sent if it stalled at the weight of the `notarize` quorum before it.

**Design 5** came from traces. The quorum lacked one member, which had lost the only differing vote of view 0, and waited for a notarization. All-to-all `nullify` votes used to end that wait.

## Smaller changes

| Change | By itself | Verdict |
|---|---|---|
| The price height's decision goes to subscribers, and to members that have voted directly | Mixed, 60: CPU 161 against 175 | Kept |
| A member that finalizes view 0 always votes for that block in view 1. The rule that waited for a sign of need is deleted, because only aggregators see the sign | Design 2: 14 heights reached view 2, against 26 | Kept |
| A led view starts 3T/4 after a notarization, not T/2. A finalization takes 125 to 150 ms, so leaders often proposed just before it | Design 2: 14 against 23. Attack, 240 rounds: 2,443 / 3,146 against 2,459 / 3,121 | Kept |
| Aggregators forward no nullification of view 0 | Not measured alone | Kept: nothing waits for it |

## Progress and inclusion

No voting rule changes. A faulty aggregator can withhold a certificate of view 0 or 1, or show it to one member; faulty voters could do both before, by withholding their own votes.
View 1 ends at a fixed time. A member without its notarization then nullifies, which makes it direct: it repeats its votes to everyone. Each member that is not direct answers once with its certificates or the decision,
and forwards later ones. A member with the notarization has sent it to the leader, and becomes direct with its first vote in view 2. So from view 2 on all messages travel as the progress argument assumes.

Routing touches neither the freeze nor the inclusion rule. A withheld seal finalization delays nobody's reveal by more than one delay, because the first honest reveal carries it to everyone.
Faulty subscriptions can make every member an aggregator, which costs what the slow path cost before.

Members of 0fe89c5 get every vote if they claim to be aggregators, their subscriptions are honored, and they drop `partial_quorum` as malformed. They get the `nullify` votes of view 0 only when view 1 ends, and that view is one that they fail anyway.

## What still needs a leader

Mixed, 60 members, 960 rounds: 15 heights. In 7, a set had 66 to 68% and its notarization arrived as others voted for the union. In 6, the unions differed. In 2, the notarization of view 1 was late.
The variants are in `union-view-tuning.patch` and, on top of it, `hold-late-commit.patch`. They apply to cdce511, and the environment variable `K` selects one, as in `K=WAIT=16,UNION=5`.

| Variant | Led | Verdict |
|---|--:|---|
| `THR=3`: the union takes an entry only if 3% of the weight announced it | 18 | The boundary only moves |
| `WAIT=15`: view 0 lasts 15T/16 while a set with 62% can win | 35 | View 1 runs out of time |
| `WAIT=16,UNION=5`: T, and view 1 lasts 5T/16 longer | 12 | Within the noise, and every attacked height would wait 84 ms longer |
| `CUT=60`: ignore the sets of members whose round trip has grown by 60 ms | 10; 7 with the row above | Probably an artifact: the simulator reports round trips at once, and has no slow link near that limit |
| `HOLD=1`: a commit that is 13T/16 to 3T/2 late waits until then, unless the quorum needs it | Stalls, 800 rounds: 726 / 1,061 against 727 / 1,081 | Not adopted: 2% at p99, and it drops reports that the union would count. A reveal's lateness is unknown to its sender |

**On machines at a 2 s period, 21 of 90 heights needed a leader** (1,706 / 2,507 ms), against 5 in 160 simulated rounds. In most of them 10 to 25 members froze 100 to 400 ms after the median,
with up to 16 more entries than the others, and at seals only 54 to 67 members froze within 60 ms of it. The quorum then needs members whose sets the others have not seen when they vote for the union.
A workload with many stalls comes closer: **Crowded** is Mixed on 60 members with `--paused 4 --slow 3 --crashed 1 --absent 4 --stalled 14 --fault-window 800ms`. Of its 240 rounds at seed 0, 45 heights were led before and 46 after.

| Variant | Crowded, led | Mixed, 960 rounds, led |
|---|---|---|
| View 1 starts T/16 or T/4 after a quorum has announced, at the earliest (`union-after-quorum.patch`, on top of the two above) | 42 and 52 against 46 | |
| `THR=5`; `THR=15` | 7 and 40 against 46 | 29 against 15, for 5% |
| Entries of less than W/20 are left out only if the other announcers exceed a quorum by W/64 (`union-without-rare-entries.patch`, on 9b15fc9) | Seed 50: 12 against 34; p90 1,435 against 1,642 | Seed 200: 20 against 8. Its prototype at seed 100: 14 against 15 |
| The same with a margin of W/20; with entries of less than W/32 | 22; 15 | Seed 200: 13; 16 |

A rare entry usually comes from a member that froze late, and whose announcement arrives as the others vote. Leaving it out removes that boundary, and adds two: the threshold, and whether the quorum needs its holders.
That wins where many members are late, and loses where few are, which is near the 1% that sets p99. Thin (0 led), Stalls and Attack are unchanged, and the simulator's tests pass.
**Not adopted**, because of that loss, and because it has not run on machines. It is the first thing to try on `production-mixed-2s`.

Also not tried: announcing only once an aggregator has seen differing votes. That would save two of the five all-to-all steps where a member is absent and the sets are equal, and cost each disputed height one delay.
