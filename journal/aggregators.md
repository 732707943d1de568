# Aggregators, clocks and the median: the healthy path on real machines

All runs: 120 single-core VMs in five regions, 120 x 400, 1 s rounds, `oracle-lab host`. Round trips measured by the nodes
were within 0.5 ms of the five-region table. Each VM's packets pass through a user-space tunnel on the same core.

## The roofline

| Resource | Bound per round |
|---|---|
| Propagation | 460 ms, five one-way delays; 562 ms with 39 down |
| CPU on the critical path | About 14 ms: 3 certificates at 1.5 ms, the last 24 commits 1.7 ms, the median 2 ms, 4 signatures 0.8 ms, the client 3 ms |
| Disk | 5 syncs on the path, 0.2 to 0.4 ms each |
| Bytes | 190 KB of reveals each way: 1.5 ms at 1 Gbit/s |

## What the first run showed

Commit b9ac69a gave p50 590 ms and p99 1,079 ms over 60 rounds. The simulator had predicted 466 ms. `perf` on one VM:
the validator took 10% of the core and the tunnel 15%, about 300 µs per message with its acknowledgement, 30 times the
simulator's model. Six all-to-all bursts were 25 to 30 ms of work each. The reveal burst started while the finalize votes
were still being processed, and one VM in about 50 rounds fell so far behind that view 0 split.

Wrong guess: odd and even rounds differed by 60 ms, and I suspected garbage collection. The heap is collected only every
few rounds. The pattern shrank to about 10 ms with fewer packets, and its cause was not found.

## Each change by itself

| Change | Rounds | p50 / p99, ms | CPU, ms | Sent, KB |
|---|---|---|---|---|
| Baseline, b9ac69a, two runs | 40, 60 | 600 / 1,097 and 590 / 1,079 | 95, 96 | 342 |
| Aggregators, 20f526f | 40 | 563 / 631 | 74 | 251 |
| The same, with the VMs' clocks synchronized | 40 | 525 / 595 | 67 | 251 |

The first run of the baseline had `perf` on one VM. p99 over so few rounds is close to the worst round.

**Aggregators.** Options considered:

- A random committee of k aggregators per height leaves a region without one with probability 5 x 0.8^k: 14% at k = 16.
- Rotating the role makes every rotation one all-to-all round, which is the p99.
- Relaying commits and reveals through one member per region cuts packets to a quarter, but moves all 120 signature
  checks behind the last hop.
- Built: members elect themselves by measured distance, with no configuration. In the simulator, which has cheap packets,
  the extra hop and check cost 11 ms (466 to 477 ms). On the VMs they gained 27 to 37 ms at p50 and removed the splits.

**Clocks.** The seal froze 37 ms after the bound, the price block only 5 ms. Wrong guess: signature checks. Median ages of
the VMs in one region differed by 70 ms, and their clocks turned out to be up to 82 ms apart. The latest clock decides when
the set is complete. That is the test bed, not the product: later runs step the clocks to one host's first, as NTP would.
Sampling on the members' median clock was not built, because the status timestamps carry about 10 ms of queueing bias.

**The median.** Radix selection of the three quantiles against sorting each column, one core, with 1% outliers
(`BenchmarkComputeResults`):

| Size | Sort | One selection per quantile | Shared passes (kept) |
|---|---|---|---|
| 120 x 400 | 2.1 ms | 1.5 ms | 1.2 ms |
| 120 x 4,000 | 22 ms | 16 ms | 13 ms |
| 1,000 x 400 | 25 ms | 14 ms | 10 ms |
| 1,000 x 4,000 | 258 ms | 151 ms | 116 ms |

I expected five times, not two. Outliers stretch the first histogram, so the band of real quotes takes three passes.

**Ed25519.** 120 commits: the standard library 9.1 ms, curve25519-voi 6.3 ms, with cached keys 5.8 ms. That is 3 ms of CPU
and 0.7 ms of price age, from a library with no release and no commit since 2023. Not adopted.

## Correction, and the long runs

The baseline was later run with synchronized clocks too, on another set of 120 VMs of which one was down: p50 544 ms, maximum
647 ms, 94 ms of CPU over 60 rounds, and no split. So much of the first table's gain at p99 came from two unlucky rounds on a
slow VM. What aggregators gain for certain is a quarter of the CPU and the traffic, and about 20 ms at p50.

Commit b973c11 ran 1,000 rounds at p50 547 and p99 640 ms, against 525 and 595 ms for the 40 rounds above. A second network of
120 VMs ran beside it, and the clocks drifted apart again: the slowest rounds are nearly all after round 750.

## 300 and 1,000 validators

125 VMs of 8 cores, commit 4bbe950. 300 validators: p50 516 ms, maximum 600 ms. 1,000 validators at a 3 s period collapsed to 12 s
and skipped half of the rounds; at 10 s they took 6.6 s. I had budgeted a core per validator and overlooked that a machine has one
tunnel process, which ran at 83% of one core for its 8 validators. A quorum of commits took 0.6 s or more to arrive, the grace
interval ended before the rest, and the failed view doubled the packets.

Since then view 0's timeouts stretch with the time to a quorum. That was measured only on one machine, 120 validators on 3 cores
with 6 s rounds, one run each: p50 16.3 s and 4 of 6 rounds before, 8.5 s and 6 of 6 after. Next to build: commits and reveals
relayed through one member per region, which cuts 1,000 members' packets to a fifth; and ticks through aggregators.

## Baseline against f1882da on one machine

`oracle-lab run`, 120 x 400 on emulated `wan5`, 12 rounds of 2 s, an otherwise idle 32-core VM, alternately:

| | p50 / p99, ms | CPU, ms | Sent, KB |
|---|---|---|---|
| b9ac69a | 543 / 595, 556 / 621, 531 / 588 | 90, 89, 77 | 341 |
| f1882da | 541 / 585, 583 / 694, 538 / 583 | 66, 73, 64 | 250 |

No gain in price age where packets are cheap. The second pair of runs waited for the host's CPUs.
