# The main job on real processes

## Problem

Interval fusion, the certified bounds, the fence, the store of format 2, the SDK and the liquidation rule had each been tested alone. `upgrade-freeze-short` runs them together:
120 validators upgraded in place from 9cdf2d5, the freeze with clocks up to 15 s off, and a fall of 30% with spreads of 150 bps, while the example engine re-margins 2,000,000 accounts.

## Every run

All ran on one machine of 32 cores, which other tests shared. No run had a wrong price, a wrong bound or a wrongful liquidation.

| Scenario | Load average | Wait for a core in a period, p99 | Rounds | Price age p50 / p99, ms | Missed liquidations | Result |
|---|--:|--:|--:|---|--:|---|
| `upgrade-freeze-short` | 120 | 33 s | 14 of 14 | 383 / 35,945 | 743,332 | One late round. The streams expired in two rounds, which had no estimate |
| The same | 70 to 130 | 23 s | 14 | 1,324 / 14,164 | 18,785 | `inclusion`: one pair of one round, after 20 members had been late |
| The same | 120 to 200 | 33 s | 14 | 1,087 / 22,510 | 35,161 | `inclusion`: one pair of one round, after 10 members had been 226 to 568 ms late |
| The same, while the other tests paused | 40 to 65 | 10 s | 14 | 522 / 3,056 | 13,143 | **Passed** |
| `market-crash-wide` | 110 | 6 s | 16 of 24 | 1,836 / 23,777 | 655,943 | 15 missed deadlines |
| The same | 65 to 125 | 6 s | 19 | 1,221 / 15,796 | 613,702 | 10 missed deadlines |
| The same, while they paused | 35 | 3 s | 24 | 435 / 935 | 78,138 | **Passed** |
| `market-crash-dispersed` | 110 to 130 | 6 s | 19 of 24 | 4,488 / 19,440 | 359,180 | 15 missed deadlines |
| The same, as they resumed | 35 to 70 | 5 s | 24 | 972 / 4,655 | 178,852 | 5 nodes served one round 0.6 s late |
| `upgrade-freeze-hour` | 25 to 200 | 29 s at most | 128 of 128 | 946 / 18,627 | 14,144 | `inclusion`: one pair of round 3, the first after the upgrade. Not traced. No deadline was missed |

All these runs precede the second fix of [SO281](bugs/SO281-same-dispersed-vendors.md#a-second-cause), which changed only the dispersed crash in simulation. With 16 validators, both crash scenarios passed. No limit of these three scenarios was changed. One criterion was, [for a reason of its own](lab-measurement.md#criteria-that-real-restarts-and-overload-corrected).

## What the runs showed

- **A crash is the peak load.** Every book then changes many times a second, and a validator's CPU time rises from 1.5% to 9% of a core. 120 validators and their vendors need about 13 cores,
  just when prices matter. A validator that cannot keep up abstains, because its quotes expire.
- **A late member costs single pairs.** In the freeze, a thin pair has estimates from barely a quorum. A few members that miss the grace interval then remove its result.
- **A missed liquidation is mostly a short delay.** The passed runs have none at 200 bps. Bounds of 75 bps to each side hold back the accounts that are insolvent by 50 to 150 bps, for about one round of the fall.
- **Wrong guess:** that the first run's rounds without bounds came from the fusion of fast, wide books. Their reason was `no_sources`, and the validators' logs show expired streams.
  The same rounds were 98% to 100% bounded in the three later runs.

## The other scenarios

They had never run with the fence. Scaled to 15 or 16 validators, these passed: `disks`, `kill-all`, `crashed`, `clock-skew`, `rotating-pauses`, both `storm-pause`, both `byzantine-all`, four of `partition-*`,
all six `rotate-*`, and the market's except [`market-frozen-vendors`](bugs/SO282-lying-third-widens-bounds.md). The first of two runs of `market-manual` had four late members in one round, and so one pair without an estimate.

`oracle-check` ran its short schedule with 11 validators and an upgrade from 9cdf2d5, without clock, disk or network faults. With seed 1, two rounds of 3 s were late at a load average of 120.
Seed 2 found that a Byzantine member of the test panicked when it forged a round after one of format 1. Repeated after that fix, at a load average of 180, it had five late or skipped rounds in a row, and one late sample. Every other row with a case held, except the three on coverage.
Release 9cdf2d5 fails those too: with seed 1 it lacks 5.1% of the results of `coverage` and 2.0% of `cold-start`, against 4.8% and 4.1% now.

## On an idle machine, with the finished code

`upgrade-freeze-short` ran once on 30 idle Xeon cores, with the validator code of [the run on separate machines](separate-machines.md), and passed: 14 of 14 rounds, a price age of 295 / 502 ms (p50 / p99), and no wrong price or bound.
The engine liquidated 578,293 accounts, none wrongfully, and missed 12,275, none at 200 bps. Over the freeze and the crash, 61.3% of the results were firm, and 98.95% bounded, which misses the target of 99.5%.

For a while the run could not start at all, because the lab wrote a new key into the old release's configuration (OP500). No check ran this path, so CI now runs it with four validators. The hour-long run and both crash scenarios were not repeated with 120 validators.

## 002b10e6 against daa9d085

`upgrade-freeze-short` ran three times on each commit, alternately, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Each commit used its own lab, and upgraded from 9cdf2d5.
All six runs passed with 14 of 14 rounds. None had a missed deadline, a wrong price or bound, a wrongful liquidation, or a missed one at 200 bps. In the crash, no result was firm and all were bounded.

The rows are in the order of the runs. The host had other tenants, and *steal time* is the total time that the virtual cores waited for it. CPU per round is that of the median validator.

| Commit | Steal time, s | Price age p50 / p99, ms | CPU per round, ms | Firm / bounded, all rounds | Firm / bounded, freeze and crash | Staleness of bounds p99, s | Liquidations | Missed |
|---|--:|---|--:|---|---|--:|--:|--:|
| 002b10e6 | 18 | 259 / 445 | 808 | 66.57% / 97.09% | 60.84% / 99.32% | 35 | 580,992 | 12,035 |
| daa9d085 | 28 | 281 / 478 | 893 | 65.45% / 96.09% | 60.34% / 98.91% | 45 | 579,457 | 11,828 |
| 002b10e6 | 24 | 266 / 466 | 812 | 65.41% / 96.36% | 60.48% / 99.32% | 40 | 577,630 | 12,049 |
| daa9d085 | 516 | 385 / 804 | 909 | 65.55% / 96.96% | 59.91% / 99.30% | 40 | 578,974 | 12,212 |
| 002b10e6 | 316 | 353 / 758 | 824 | 66.11% / 96.88% | 60.68% / 99.39% | 36 | 578,529 | 12,007 |
| daa9d085 | 238 | 283 / 1,435 | 927 | 66.29% / 97.00% | 60.84% / 99.45% | 35 | 579,609 | 12,621 |

- **The newer commit uses 12% more CPU per round:** a median of 909 ms against 812, and the ranges do not overlap. The cause has not been traced.
- **The price age did not improve.** The median p50 rose from 266 to 283 ms, within the older commit's range. The median p99 rose from 466 to 804 ms, above that range.
  Two runs of daa9d085 and one of 002b10e6 had high steal time, so these runs cannot separate the code from the host. The first pair had little, and there daa9d085 was 22 ms slower at p50 and 32 ms at p99.
- **The worst p99, 1,435 ms, is from round 12,** the first of the crash. Its median node took 1,285 ms, against 337 to 673 ms in the other five runs. That has not been traced either.
- **Every run misses the target of 99.5% bounded results** over the freeze and the crash.

### The feed by itself

The suspects were the readers' yields (b10fe86e) and the new price rules. The variants ran at the same time on the same four cores of a saturated machine, so single runs differ by about 10%.
The lab runs had the main job's market, freeze and clock skews, a period of 30 s, and neither the upgrade nor the crash. The figures are CPU time in ms.

| Measurement | 002b10e6 | daa9d085 | daa9d085 without yields |
|---|--:|--:|--:|
| `BenchmarkRound -cpu 1`, per round of 2 s, three runs | 150, 125, 147 | 151, 130, 145 | Not run |
| The same with `-cpu 2`, each on two cores of its own | 140, 86, 128 | 143, 81, 143 | Not run |
| 6 validators, the median per round | 1,037 | 1,141 | Not run |
| 4 validators with profiles, the median per round | 1,167 | 1,234 | 1,197 |
| Their profiles together; in `readMessages`; in `Sample` | 15,850; 10,630; 160 | 15,700; 10,820; 180 | 15,700; 10,490; 190 |
| 4 validators, the median per round | 792 | 787 | 837 |
| Their threads together, in 60 s | 9,154 | 8,639 | 8,929 |

The first lab run seemed to reproduce the 12%, but the later ones and the profiles did not. Removing the yields gained nothing, and `Sample` takes 1% of the time. Nothing was changed.
These runs do not cover 120 members, the upgrade or the crash. The runtime's monitor thread, which no profile shows, took 12 to 17% of each validator's time on both commits.

## After 175b229f

At 175b229f, the job failed on a host that lost 10% to 53% of its processor time and also ran compilers. Validators waited up to 23 s for a core.
All 14 rounds were published, with no wrong price, wrong bound or wrongful liquidation, but two rounds each lacked the estimate of one pair, which violates `inclusion`. The price age was 2,042 ms at the median, and 9,043 ms at p99.

**Question.** Does the job pass on 32 cores that run nothing else? One such machine answers that.

It does. At 6f7fced9, on 32 AMD EPYC cores, the run passed with no violation. The price age was 273 ms at the median and 552 ms at p99, and a validator used 815 ms of processor time per round.
Of 580,111 liquidations, none was wrongful. It missed 11,956, and none of those was insolvent by over 200 bps. That is one run.

An attempt before it failed in the lab's setup, with "address already in use" at the upgrade. That machine drew its ephemeral ports from 16384 to 32767, where the lab reserves its own. The second run had Linux's default range.
