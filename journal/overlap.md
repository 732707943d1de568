# Overlapping rounds

**Problem.** A round started only after its parent was published. With 120 members at a period of 1 s, mixed faults skipped 10 of 30 rounds, and attacks 18 or 19.
At 500 ms, a healthy network skipped 9 of 30.

**Decision.** Seal heights run side by side, and price heights stay sequential. [The protocol](../docs/internals/protocol.md#overlapping-rounds) has the rules and arguments.
Headers, ballots and restarts keep their meaning. The only change of format is that a commit's validity ignores the parent's round.

## Results

`oracle-sim bench --runs 1 --rounds 30 --loss 0.01 --period PERIOD FLAGS`: 120 members, 400 pairs, five regions, 100 Mbit/s. Healthy runs have no loss.
Cells are skipped rounds, and the price age's p50 / p99 in ms. Each is one seed, so p99 is nearly the slowest round. No run had a `no_price`.

| Workload | Flags | Sequential | Overlapping |
|---|---|---|---|
| Healthy, 500 ms | | 9; 579 / 685 | 0; 497 / 602 |
| Healthy, 1 s | | 0; 497 / 505 | 0; 497 / 505 |
| Stalls, 1 s | `--uneven --stalled 2` | 0; 667 / 1,043 | 0; 650 / 1,032 |
| Mixed, 1 s | `--uneven --absent 3 --rotate --slow-delay 50ms --slow-delay-range 450ms --paused 15 --slow 10 --crashed 5` | 10; 1,517 / 1,916 | 0; 1,254 / 1,838 |
| Scripted third, 1 s | `--byzantine 39` | 18; 2,401 / 3,222 | 0; 2,496 / 2,971 |
| `slow-late-proposals`, 1 s | The same, with `--attack` | 19; 2,643 / 3,305 | 0; 2,753 / 2,897 |
| `slow-entries-with-one-holder`, 1 s | Likewise | 19; 2,707 / 3,258 | 0; 2,608 / 3,245 |

The healthy rows precede the last changes to the waits for missing members. The first build also skipped nothing at 500 ms with stalls (911 / 3,130) and mixed faults (1,507 / 2,448).

Rounds 1 and 2 at 500 ms omit some members, because the simulated launch falls into round 1 and fences them. At 1 s, no timely report was omitted.
At 30 s, four workloads of 30 members gave the same figures before and after, to the last digit.

The gain is staleness, and not latency: a round takes as long as before. **The targets for p99 at 1 s are missed** under mixed faults (1,400 ms) and attack (2,000 ms), and narrowly in the other two rows.
Under attack, a member now spends 120 to 160 ms of modeled CPU and sends 1.25 MB each second, instead of about 50 ms and 0.47 MB, because it skips nothing.

On real processes (10 validators, five emulated regions, a loaded machine), no round was skipped, late or unpriced:

| Scenario | Rounds | p50 / p99, ms |
|---|--:|--:|
| 500 ms, healthy | 80 | 485 / 570 |
| 1 s, a pause of 1.2 s in each round (`small-overlap`), two runs | 45 | 951 / 1,039 and 963 / 2,821 |
| 1 s, 3 Byzantine members, and 3 others replaced | 50 | 1,199 / 2,365 |

## Each change alone

| Change | `slow-late-proposals` | `slow-entries-with-one-holder` |
|---|---|---|
| The window, with every wait a fraction of the 5 s deadline | 1 skipped; 4,499 / 5,258 | 3,584 / 4,388 |
| The wait after the launch or a handover is 1.25 s instead of 2.5 s | 4,364 / 4,623 | 2,487 / 3,039 |
| A delayed price height goes straight to its leader (40 rounds) | 2,821 / 4,664 | 2,419 / 2,915 |
| Waiting 2 s after the round K slots back, for members that fetch it | 3,967 / 4,104 | 2,691 / 3,291 |
| That wait ends at the sample time, and more members are awaited (the table above) | 2,753 / 2,897 | 2,608 / 3,245 |

A led price height took about 1.0 s from its freeze, so a backlog never shrank. It now takes 0.85 s: 0.38 s for the leader to collect the sets, and three delays with their transfers.
A run of faulty leaders adds up to 2 s, which then drains by 0.15 s per round. So 1 s is marginal under the slowest attack, and longer runs will have late rounds.

## Where the first design was wrong

| First design | Instead | Why |
|---|---|---|
| A seal whose round its parent has passed gives a `no_price` header | The slot is fenced, and the committee restarts | Such headers could lie in the future, where no fence covers them, and stores find transcripts by the seal's round. The case needs equivocation during an outage |
| Open slots above a possible handover, and abandon them | Open none | Messages name no committee, so honest members would take each other's signatures for forgeries |
| The stamp is the round K slots back, plus 1 | Plus K | Every honest commit is at least that high. A start then costs no extra round unless the window has a gap |
| A round can be sampled until its deadline | For 3 s, or one period | It broke an existing bound of one period at 3 s |
| Tick 17/16 of a period after the last pulse, so that faulty ticks cannot pause prices among spread clocks | Deleted | **It broke agreement.** After a handover from fast clocks, the chain stayed ahead of every clock, and a rollback then signed rounds twice. My argument had assumed one committee and no corrected clock |

A model-made review found that last fault, and three exclusions of a timely member. In two, a wait depended on how the slot had opened locally; in the third, on a tick that was still in transit.
It also found an older fault: a restart's base that was synced in the same batch as its proof was truncated. Each has a test. My own sweeps had found none of them.

## What else was checked

- The stamp and the handover rule are searched exhaustively on package `signing`, for windows of 2 to 4 and all chains of 4 or 5 rounds with gaps, approvals and restarts.
- Mutation of the changed safety code left 27 of 356 mutants. Each got a test, or its condition was deleted.
- The final build passed 900 fresh seeds of 5 members at each of 1 s and 500 ms, and an earlier one 2,000 of all sizes at 1 s. The review's larger sweeps failed about once in 1,000, mostly by KP15 and KP16.
- The checker gives overlapping rounds two allowances: 17 s for a restart beside faulty or paused members, and no deadline for 500 ms under attack on long links. Both are limits of the system.

## A Byzantine member on a LAN

One member of 20 had raised the price age on real processes from 150 ms to over 600 ms. The simulator shows 30 ms against 266 / 399 ms, and its timeline shows only waits:
T/2 before a withheld commit is requested, and a grace interval of T at each height with a missing entry. T is at least 220 ms on any network, because nearby faulty members could otherwise
shorten it and exclude distant ones. Two such intervals and a failed view give the larger figures. The cause is that floor, and it stays.

## Not built

| Next step | Expected gain |
|---|---|
| Fix and announce the set of reveals before the parent is published. Only `notarize` needs the parent | The leader has collected the sets by then: about 0.5 s per led price height. [Later](led-price-heights.md), other changes reached 0.7 s |
| Votes on sets, with separate shares on headers | No sequential agreement, so 500 ms under attack. It needs a new kind of ballot for restarts |
| Schedule a change at least K + 1 rounds before its handover | No slot would wait for reveals at an epoch's end. With epochs of 3 rounds at 500 ms, that wait can now skip rounds |

The pacer lost only its backlog rule. Its clock readings, and the waits that add up at 30 s, are unchanged.

## Real processes, against 9cdf2d5

120 validators ran on one otherwise idle machine of 32 AMD EPYC cores, with emulated `wan5` links. The commits alternated, three runs each, and the cells list the runs in order.
The new commit is e3b0560d, so the figures include format 2. The host was contended in the first run of 9cdf2d5, and more so in the third of e3b0560d.

| Workload | Commit | Skipped | Price age p50, ms | p99, ms | CPU per round, ms | Sent, MB |
|---|---|---|---|---|---|---|
| Healthy, 20 rounds | 9cdf2d5 | 0, 0, 0 | 570, 555, 566 | 655, 605, 642 | 73, 70, 74 | 0.25 |
| | e3b0560d | 0, 0, 0 | 576, 576, 688 | 694, 633, 1,414 | 82, 81, 112 | 0.40 to 0.44 |
| Healthy at 500 ms, 80 rounds | 9cdf2d5 | 27, 26, 26 | 753, 633, 656 | 1,283, 758, 748 | 61, 54, 53 | 0.19 |
| | e3b0560d | 0, 0, 0 | 608, 588, 594 | 679, 657, 655 | 72, 69, 70 | 0.40 |
| Pauses at 1 s, 45 rounds | 9cdf2d5 | 14, 14, 14 | 1,088, 1,075, 1,078 | 1,491, 1,449, 1,429 | 70, 67, 68 | 0.22 to 0.23 |
| | e3b0560d | 0, 0, 0 | 1,100, 1,124, 1,700 | 1,336, 1,210, 2,561 | 96, 108, 131 | 0.49 to 0.62 |
| 4,000 pairs, 40 rounds | 9cdf2d5 | 2, 1, 1 | 893, 868, 865 | 2,176, 2,980, 2,908 | 143, 128, 127 | 1.8 to 1.9 |
| | e3b0560d | 0, 5, 10 | 1,267, 2,941, 8,186 | 4,812, 9,829, 11,317 | 173, 176, 175 | 2.2 to 3.3 |

Overlap ends the skipping at 400 pairs. The lab still reported `deadline` in all but the healthy workload, since those scenario files keep the deadline of one period.

**At 4,000 pairs, the new commit is much slower (CO316).** A round costs about a third more CPU, and a report has 57 bits per pair instead of 32. The cause of the delay is not traced.
The probable one is that 120 validators then saturate the 32 cores, and that overlapping rounds queue that work, where sequential ones skipped it. [cpu-per-round.md](cpu-per-round.md) traces it.
