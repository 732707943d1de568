# Overlapping rounds

**Problem.** A round started only after its parent was published. With 120 members at a period of 1 s, mixed faults skipped 10 of 30 rounds, and attacks 18 or 19.
At 500 ms, a healthy network skipped 9 of 30.

**Decision.** Seal heights run side by side, and price heights stay sequential. [The protocol](../docs/protocol.md#overlapping-rounds) has the rules and arguments.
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
| Fix and announce the set of reveals before the parent is published. Only `notarize` needs the parent | The leader has collected the sets by then: about 0.5 s per led price height |
| Votes on sets, with separate shares on headers | No sequential agreement, so 500 ms under attack. It needs a new kind of ballot for restarts |
| Schedule a change at least K + 1 rounds before its handover | No slot would wait for reveals at an epoch's end. With epochs of 3 rounds at 500 ms, that wait can now skip rounds |

The pacer lost only its backlog rule. Its clock readings, and the waits that add up at 30 s, are unchanged.
