# Price age on machines: the targets, measured

The problem: the union view, the relays and the cheaper transport had been tuned in simulation and in runs of 10 to 30 rounds. The targets ask for
p99 over 300 rounds, real packet loss, and alternating comparisons with 0fe89c5.

The first series follows; [the second](#second-series) is the current one.

## Method

Commit ca31667 ran on 360 single-core AMD EPYC VMs for 30 minutes: first as one network of 300, then as three networks of 120 side by side, each with its own
packet loss and bandwidth cap. The round trips were `wan5`'s and the MTU 60,000. Five VMs of 8 cores ran `market-manual`, the read benchmarks and the vendors of `streams`.
Each scenario ran once, and every run is listed. Later commits changed the timers for large reveals, the limits on replies and the vendors' vote, and are not measured here.

- The copies of the scenarios differ in `rounds` and in `gateways = 0`, which keeps a gateway off the heaviest validator's core. `healthy` also has a 1 s period, to fit 300 rounds per release.
- `attack-100mbit` had the network's cap as well as the one that the scenario emulates.
- 0fe89c5 was built with the lab's clock tracing, and checked by the new checker.
- Histories were copied from the hosts while `stalls-any-step`, `mixed-2s` and `4000-pairs` on 100 Mbit/s ran, which cost each core some time in a few rounds.

The machine time did not allow 300 rounds everywhere. `mixed` at an MTU of 1,500 was not run.

## Results

| Scenario | Rounds x period | p50 / p99 / maximum, ms | CPU, and wait for the core, per round, ms | Target | Violations |
|---|---|---|---|---|---|
| `stalls` | 300 x 2 s | 1,018 / 1,229 / 1,473 | 120, 227 | 1,200: missed | |
| `stalls`, 0fe89c5 | 30 x 2 s | 1,174 / 1,439 / 1,489 | 129, 244 | | |
| `stalls-any-step` | 40 x 2 s | 676 / 1,026 / 1,119 | 87, 126 | 1,200: met | |
| `streams`, price age | 50 x 2 s | 553 / 813 / 871 | 107, 113 | | |
| `streams`, from a move | | 560 / 826 | | 650: missed | |
| `mixed`, 1% loss | 300 x 4 s | 1,131 / 1,818 / 2,771 | 169, 214 | 1,500: missed | |
| `mixed-2s`, 1% loss | 50 x 2 s | 2,000 / 3,041 / 3,086 | 182, 319 | 1,500: missed. No skipped round: met | 29 `deadline` |
| `attack`, 1% loss | 30 x 6 s | 2,382 / 2,500 / 2,580 | 297, 449 | 3,000 and no skipped round: met | |
| `attack-100mbit`, 1% loss | 300 x 4 s | 2,468 / 3,298 / 3,624 | 273, 605 | 2,500: missed | |
| `4000-pairs` | 30 x 2 s | 610 / 720 / 801 | 156, 149 | 800: met. 90 of CPU: missed | |
| `4000-pairs`, 100 Mbit/s | 20 x 2 s | 951 / 1,030 / 1,057 | 151, 161 | | |
| `300` | 25 x 2 s | 714 / 1,439 / 1,747 | 135, 326 | 800: missed | |
| `300-mixed`, 1% loss | 16 x 4 s | 2,346 / 3,061 / 3,262 | 390, 1,257 | 1,900: missed | |
| `catch-up` | 330 x 1 s | 655 / 1,330 / 3,690 | 69, 64 | No skipped round: met | 6 `deadline`, 1 `recovery` |

`healthy`, 100 rounds of 1 s each, in the order run on the same 120 machines:

| Release | p50 / p99 / maximum, ms | CPU, ms | Rounds with a median over 650 ms | `deadline` violations |
|---|---|--:|--:|--:|
| ca31667 | 544 / 737 / 1,029 | 66 | 1 | 0 |
| 0fe89c5 | 554 / 691 / 875 | 77 | 2 | 0 |
| ca31667 | 550 / 813 / 1,143 | 67 | 3 | 1 |
| 0fe89c5 | 567 / 1,261 / 1,326 | 82 | 10 | 3 |
| ca31667 | 560 / 896 / 1,169 | 69 | 7 | 1 |
| 0fe89c5 | 563 / 656 / 869 | 81 | 1 | 0 |

CPU time fell by 16%, and misses the target of 40 ms. p50 is 3 to 17 ms lower. p99 is worse in two pairs and better in one: it depends on whether a VM stalled
in that run, so these runs show neither a gain nor a loss. A split round costs about 1,020 ms now and 1,250 ms before.

CometBFT (`bench/baseline`, `tuned`, 4 s, no loss) ran for 26 rounds on the machines of `mixed`. Rounds 1 to 12 were healthy: 1,299 / 2,312 ms. From round 13, another 20 members
got SIGSTOP for 2.4 s in each round, half 200 ms before the tick and half 200 ms after it: 1,341 / 3,288 ms at the others. Its healthy p99 was 1,370 ms on other VMs, so 12 rounds say little about its tail.

## Causes, from the breakdown of the slowest rounds

- **Healthy and streams.** One VM sends its entry 60 to 280 ms late. Some members freeze with it and the others at the grace interval without it. The same few VMs recur.
  Both late rounds at 1 s were late at one node only, by 138 and 163 ms.
- **Stalls.** The stalled entry arrives at the end of the grace interval, and the sets split about 40 to 60. View 0 is nullified, and the union view decides. A split costs 170 to 200 ms
  at each height, and a round with two takes about 1,190 ms at the median node.
- **Mixed.** 295 of 300 rounds have a median below 1,500 ms. In the slowest, an entry reaches only part of the members, the union view fails too, and a leader's view follows: about 1,150 ms per height.
  In some, 430 to 770 ms pass between a notarization and the decision. The runs without loss had a p99 of 1,179 ms over 22 rounds, so loss or the length of the run explains the difference.
- **Mixed at 2 s.** With shorter slow links, entries arrive near the freeze and most heights are disputed. A late round delays the next, and some late rounds still wait 240 ms from the pulse to the entry.
  The delay stays bounded at about 3 s; an earlier commit reached 4.3 s and skipped a round.
- **Attack.** Selective sending fails view 0 and the union view at both heights in most rounds, which is the p50 of 2.4 s. Each faulty leader after that adds about 0.5 s; 36 rounds took over 2,600 ms.
  The target leaves no time for even one. Floods also keep each validator waiting for its core for 605 ms per round.
- **300 members.** The core is the limit. In a healthy round it delays entries until the sets split. In `300-mixed`, validators wait for it for 1.3 s per round.
- **4,000 pairs.** CPU time was not profiled again. The collapse to 5 s on 100 Mbit/s is gone: every member of the slowest rounds froze a complete set.
- **Catch-up.** The 39 members restart at round 305, and the others miss no deadline while those fetch 300 rounds. They rejoin at round 315, while some are still behind: node 64 had round 283 at 312.6 s,
  286 two seconds later, and the tip at 319.6 s. Their late entries split the sets, and rounds 315 to 320 are late. Why the last rounds arrive so slowly was not traced.
  The run also failed for two other reasons. Four rounds had 1 to 6 pairs without a price while exactly a quorum of 81 ran, so that one abstention was enough.
  Five rounds are unaudited, because none of their three auditors served the reveals.

## The manual's sources

`market-manual` ran with 24 validators on each 8-core VM. It published all 16 rounds and violated no invariant. 1.9% of the results were `no_price`, 104 of 120 in the round after the depeg.
**It failed with one wrongful liquidation** among 2,000,000 accounts, in round 5, while the venues were 3% apart. The largest error was 146 bps, within the venues' 150, and 22 bps outside the dispersion.
An account's health is a ratio of two prices, so prices within the range can move it by 300 bps, and the checker allows 200. The checker was left as it is.

The lab's quote lead was -1,838 ms in this run, which is impossible. The likely cause is the conversion from USDT, which alters the probe's price.

## Simulation

docs/performance.md has the table. Its rows with `slow-entries-and-announcements` and `slow-downlink-burst`, and the shorter periods below, ran at 88868a2, and the others at 23b602c.

| `--byzantine 39 --loss 0.01`, with | Rounds | p50 / p99 / maximum, ms | Deadlines missed at a node; rounds skipped |
|---|--:|---|---|
| `slow-late-proposals`, 4,718 ms at 0fe89c5 | 300 | 2,453 / 2,792 / 3,065 | 0; 0 |
| `slow-entries-and-announcements`, 3 s period | 100 | 2,495 / 2,937 / 3,011 | 18; 0 |
| `slow-downlink-burst`, 4 s period | 60 | 3,729 / 7,786 / 7,814 | 1,831; 2 |
| `slow-downlink-burst`, 6 s period | 60 | 3,381 / 4,299 / 4,674 | 0; 0 |

The maximum of 7,993 ms with rotating faults is round 25 of seed 2, and repeats at 88868a2 with 7,688 ms. 97 nodes decide within 3.8 s, and 7 take up to 4 s longer. It was not traced further.

## Reads

On the shared 32-core machine, at a load average of 20 to 30, the benchmarks were up to four times slower than on idle VMs, so most were repeated on the 8-core VMs. `PairReads` and `Subscribers` need more cores
and ran only under that load: a capacity of 80,000 reads/s at 47 µs of server CPU each, which is 170,000/s on 8 free cores, and 131 ms for the last subscriber. The manual keeps their idle figures from 0fe89c5.
`HistoryQueries` and `LoadedValidator` ran under load too. The API's `History` benchmark did not finish in the 215 s that it had, so its row is deleted.

`BenchmarkStreamLoad/flood` failed in one of three runs: a sample had a pair without a price while one stream was sending as fast as it could. It was not traced.

One measurement of 0fe89c5 was not repeated, and left the manual.
`go run ./bench/load -rate 20000`, 170 ms from two 4-core gateways, had a p99 of 277 to 298 ms; 10,000 subscribers of whole rounds beside it had a p99 of 8.6 s, because a round is then a burst of 84 MB.

# Second series

Single-core AMD EPYC VMs with `wan5`'s round trips, real packet loss and real bandwidth caps, and `gateways = 0`. The copies of the scenarios differ only in that, in `rounds` and in the listed period.
Each section is another set of VMs. Every run is listed. "Packets" are those sent per validator and round, acknowledgments included. Price ages are p50 / p99 / maximum in ms.

## MTU 1,500 and profiles, at a0a1f7a

| Scenario | Rounds x period | Price age | CPU, and wait for the core, ms |
|---|---|---|---|
| `mixed`, MTU 1,500, 1% loss | 62 x 4 s | 1,129 / 1,351 / 1,472 | 162, 228 |
| `healthy` | 14 x 2 s | 544 / 588 / 650 | 70, 83 |
| `4000-pairs` | 14 x 2 s | 587 / 668 / 796 | 141, 141 |
| `attack-100mbit` | 26 x 4 s | 2,501 / 2,857 / 2,924 | 327, 793 |

`perf` ran on 8 VMs for 20 s of each run. The last three rows ran on other VMs than the first, at an MTU of 60,000.

- **The MTU changes little.** The worst cause is a lost vote, which is the last packet of its write. Of 20 retransmissions per node and round, 15 were tail loss probes, 1.6 timeouts and 3.6 fast retransmits.
  With a quarter of the weight away the quorum needs nearly every vote, so such a loss adds 150 to 230 ms. I first put its cost at two round trips plus 200 ms. The sockets' timers show one round trip plus 43 ms.
- **The VMs' network tunnel uses more CPU time than the validator**: 97 ms against 82 in a healthy round, and twice the validator's under `mixed`. So a saved packet gains more here than on a real network.
- Healthy, per round: reading 16 ms, the commits' signatures 13, sending 8, `Advance` 8, polling 4. At 4,000 pairs: polling 29, the transcript 11, the log 9, medians 9.
- Under attack 40 of 48 heights needed a leader, and about 880 ms passed before its view. No faulty member led. Three honest incumbents lost the role after a view that succeeded in 500 to 522 ms, and the list never held two.

## Variants, in the order run on the same VMs

| Commit | Scenario | Rounds x period | Price age | CPU, ms | Packets | Heights decided in view 0, 1, 2, 3 |
|---|---|---|---|--:|--:|---|
| 0107ae7 | `mixed` | 24 x 4 s | 1,131 / 1,366 / 1,385 | 158 | 1,793 | 48, 1 |
| With slow-path votes through aggregators | `mixed` | 24 x 4 s | 1,130 / 1,209 / 1,254 | 145 | 1,461 | 49 |
| f23e8d1 | `mixed-2s` | 45 x 2 s | 1,711 / 2,505 / 2,520 | 161 | 1,804 | 24, 45, 21 |
| 7311f77 | `attack-100mbit` | 30 x 4 s | 2,569 / 3,597 / 3,762 | 304 | 3,577 | 9, 2, 48, 1 |
| With the skip of the union view | `attack-100mbit` | 30 x 4 s | 2,135 / 3,212 / 3,368 | 308 | 3,426 | 9, 0, 49, 2 |
| 0107ae7 | `stalls` | 28 x 1.5 s | 1,009 / 1,209 / 1,263 | 116 | 1,905 | 40, 17 |
| With slow-path votes through aggregators | `stalls` | 28 x 1.5 s | 1,009 / 1,223 / 1,235 | 96 | 1,272 | 38, 19 |
| e05a4bf | `stalls` | 28 x 1.5 s | 1,016 / 1,234 / 1,794 | 120 | 1,940 | 39, 18 |
| With the commits' grace interval 75 ms earlier | `stalls` | 28 x 1.5 s | 770 / 1,356 / 1,418 | 103 | 1,657 | 54, 2, 1 |
| f23e8d1 | `healthy` | 30 x 1 s | 611 / 1,123 / 1,572 | 73 | 848 | 58, 2 |
| f23e8d1 | `4000-pairs` | 24 x 1 s | 752 / 1,327 / 1,547 | 134 | 755 | 49 |
| CometBFT, `tuned` | Healthy | 30 x 4 s | 1,150 / 1,523 / 2,347 | 564 | | |
| CometBFT, `tuned` | The pauses of `bench-pauses`, at the other members | 30 x 4 s | 1,279 / 2,224 / 2,491 | 516 | | |
| f23e8d1 | `bench-pauses` | 26 x 4 s | 1,081 / 1,129 / 1,143 | 97 | 1,190 | 53 |

`mixed-2s` missed 12 deadlines and had one pair without a price. e05a4bf missed one deadline, and `healthy` and `4000-pairs` four each.
From e05a4bf to `healthy`, one VM had 40 to 47% of steal time. It is the late member in six of the eight slowest healthy rounds. At 4,000 pairs, rounds overlap at 1 s, so the final runs have longer periods.

## Final figures, at 34213be

Four networks of 120 ran side by side, and then 300 of their VMs as one.

| Scenario | Rounds x period | Price age | CPU, and wait for the core, ms | Target |
|---|---|---|---|---|
| `streams`, price age | 300 x 1.5 s | 545 / 747 / 1,154 | 96, 108 | |
| `streams`, from a move | | 559 / 755 | | 650: missed |
| `stalls`, without 4 members | 300 x 1.5 s | 1,025 / 1,289 / 1,359 | 94, 132 | 1,200: missed |
| `stalls-any-step` | 300 x 1.5 s | 674 / 1,088 / 1,142 | 75, 94 | 1,200: met |
| `mixed-2s` | 300 x 2 s | 1,832 / 3,933 / 4,732 | 177, 283 | 1,500: missed. **9 rounds skipped**, 144 deadlines missed |
| `mixed-2s` at ba8fa16, MTU 1,500, other VMs | 100 x 2 s | 1,477 / 2,407 / 2,503 | 156, 232 | 1,500: missed. None skipped, 17 deadlines missed |
| `attack-100mbit` | 300 x 4 s | 2,131 / 2,760 / 3,376 | 253, 524 | 2,500: missed |
| `attack` | 50 x 6 s | 1,975 / 2,334 / 2,364 | 249, 350 | 3,000 and no skipped round: met |
| `4000-pairs`, without 1 member | 300 x 1.4 s | 583 / 659 / 784 | 127, 122 | 800: met. 90 of CPU: missed |
| `300` | 80 x 1.5 s | 673 / 833 / 997 | 118, 256 | 800: missed |
| `300-mixed` | 25 x 4 s | 2,330 / 4,084 / 4,344 | 365, 874 | 1,900: missed. 2 deadlines missed |
| `catch-up` | 340 x 1 s | 633 / 695 / 791 | 65, 59 | No skipped round: met, with no violation |

Alternately with 0fe89c5, in the order run:

| Release | `healthy`, 100 x 1.2 s | CPU, ms | `stalls`, 17 x 1.5 s | CPU, ms |
|---|---|--:|---|--:|
| 34213be | 540 / 603 / 642 | 67 | The 300 rounds above | |
| 0fe89c5 | 546 / 575 / 592 | 80 | 1,081 / 1,337 / 1,376 | 117 |
| 34213be | 539 / 564 / 665 | 67 | 1,022 / 1,242 / 1,291 | 99 |
| 0fe89c5 | 548 / 575 / 605 | 80 | 1,072 / 1,309 / 1,351 | 115 |
| 34213be | 543 / 569 / 598 | 65 | 1,021 / 1,244 / 1,271 | 100 |
| 0fe89c5 | 544 / 584 / 664 | 78 | 1,062 / 1,519 / 1,561 | 127 |

The healthy price age is equal within the noise, and CPU time is 17% lower. It misses the target of 40 ms.

### Faults of the measurement

In `mixed-2s` only four members end the run without a fault, so they audit every round, which takes over 40 s. My schedule allowed 18 s and a timeout of 40 s.

- The 300 rounds of `mixed-2s` lack those four histories and every audit, so they show price ages and skipped rounds, and no invariant.
- Those hosts then missed the start of `stalls`, which ran without a fifth of the weight. Its p99 is 45 ms above that of the two short runs with all members.
- One host was still auditing `catch-up` at the start of `4000-pairs`.
- The run at ba8fa16 lacks five histories, because the machine time ended. Its one `recovery` violation names one of those members, whose reports the checker never saw.

The checker shows no invariant for a run with a missing history, which applies to these four runs. The other runs had no violation but the listed deadlines.
The machine time did not allow 300 rounds for `attack` or 300 members, or another run of `mixed` at 4 s.

### Causes

- **The skip of the union view made `mixed-2s` skip rounds.** I had recommended it from the attack alone. Slow links make about a tenth of the rounds need two leaders, which triggered it in round 76.
  Every split height then needed a leader. The mean rose from 1,718 to 2,266 ms, above the period, so lateness accumulated. Since ba8fa16, such rounds must outnumber the others by 5.
  In the same first 100 rounds it then did not trigger, and the mean was 1,616 ms. 300 rounds were not repeated. The attacks ran before that change, which starts the skip about two rounds later.
- **`mixed-2s`** otherwise: several slow members' entries arrive near each freeze. Of 200 heights, 80 needed the union view and 34 a leader, which takes 1,120 ms.
- **`300-mixed`** is worse at p99 than in the first series (3,061 ms in 16 rounds). Validators wait for their core, and up to three views fail at a height. No seal was decided in the union view; whether the old threshold had started the skip was not traced.
- **Streams.** 292 of 300 rounds have a median under 650 ms. The other eight fall between rounds 243 and 279. In the one traced, 115 members waited out the seal's grace interval. Three VMs had 15 to 18% of steal time.
- **Stalls.** Unchanged: the fixed pauses end near the freeze, and a round with two splits takes 1,200 to 1,290 ms.
- **Attack.** Five of 300 rounds have a median over 2,500 ms. Three are among the attack's first four, before the skip and with no incumbent. In the slowest, a leader's view failed at both heights.
- **300 members, healthy.** In the slowest rounds the sets are complete, and the reveals take 220 to 300 ms to arrive and be read on a busy core.

## Simulation, second series

The commands are those of docs/performance.md. No run missed a deadline, skipped a round or left out a timely report.

| Run | Rounds | At 34213be | At 751c2ed, with the new threshold |
|---|--:|---|---|
| Two stalled members | 300 | 746 / 1,060 / 1,165 | |
| Rotating faults | 300 | 1,269 / 1,694 / 1,920 | |
| `--byzantine 39` | 300 | 2,051 / 2,719 / 3,264 | 2,070 / 2,681 / 3,309 |
| `slow-entries-and-announcements` | 300 | 2,144 / 2,859 / 3,016 | 2,149 / 2,859 / 3,016 |
| The same at a 3 s period | 100 | 2,149 / 2,537 / 2,586 | |
| `slow-entries-with-one-holder` | 300 | 2,188 / 3,417 / 4,076 | 2,200 / 2,950 / 4,517 |
| `slow-late-proposals`, 4,718 ms at 0fe89c5 | 300 | 2,221 / 2,534 / 2,978 | |
| The same with 18 Byzantine members and rotating faults | 300 | 2,249 / 3,096 / 3,614 | 2,270 / 3,118 / 3,606 |
| `slow-downlink-burst` | 100 | 1,538 / 3,682 / 3,806 | 1,541 / 4,250 / 4,308 |
| The same at a 4 s period | 60 | 1,547 / 3,713 / 3,738 | |
| The same at a 6 s period | 60 | 2,383 / 3,613 / 3,806 | |

Rotating faults had a p99 of 1,382 ms in the first series, with the same maximum. The difference was not traced.
`slow-downlink-burst` was tuned against an earlier design, and its p50 has halved, so a retuned version may be slower. The read and source benchmarks were not repeated.

## The lab's own faults

- The quote lead of -1,838 ms: USDT vendors' quotes are multiplied by the measured rate, and 0.1 bps of error in the probe reads as a second. A market with such vendors now has no probe.
- The five unaudited rounds of `catch-up` had only auditors that were down in them. Auditors are now members that ran in the round.
