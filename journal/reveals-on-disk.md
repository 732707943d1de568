# Reveals on disk

**Problem.** At 120 members and 4,000 pairs, a validator writes 7.4 MB per round: 3.4 MB of reveals to the log before its price vote, and the same to the transcript.
120 validators on one disk then back up ([CO316](cpu-per-round.md)). The target was half the bytes at no more CPU.

**First decision.** Not adopted: it costs CPU, and no run had shown a gain. It was [adopted later](#adopted-for-large-rounds). `docs/reference/storage.md` has the format.
Both copies hold each value as its difference from the pair's lowest one, in as many bits as the pair's range needs.
The transcript reuses the log's packing if its reveals have the same bytes. No sync moves, and each copy stays complete, so the argument for durability is unchanged.

**The bytes are about halved at 120 members, by extrapolation. The CPU target is missed, and no run has shown that the backlog ends.**

## Results

All runs used 8 cores of a Xeon machine with a load of 60 to 190. `go test ./internal/node -run xxx -bench WriteOfAPriceVote` writes 120 synthetic reveals of 4,000 pairs. Three alternating runs:

| | Before | Packed |
|---|---|---|
| Transcript file | 3.44 MB | 1.38 MB |
| CPU of both writes, ms | 4.4, 4.5, 4.5 | 8.7, 8.7, 8.5 |
| Wait of the vote, ms | 3.7, 3.6, 3.5 | 7.1, 6.9, 6.9 |
| The same two in a busier minute | 6.0, 6.6, 6.1 and 5.4, 9.6, 9.7 | 12.6, 10.8, 10.5 and 24.1, 17.5, 23.1 |

Unpacking takes another 5.6 to 5.9 ms at each read of a recent transcript, and so once per round in compaction. Together that is about 10 ms on a round of 159 ms.
By calculation, the vote gains on a disk that gives a validator under about 450 MB/s.

The lab ran 16 validators with 4,000 pairs at 1 s in five regions, for 20 rounds. Bytes are `write_bytes` of `/proc/PID/io` over 15 rounds. Builds alternated, and tests shared the cores with some of the first three pairs of runs.

| `noise` market | Before | Packed |
|---|---|---|
| Written per round, kB | 1,618, 1,607, 1,640; 1,618, 1,595, 1,600 | 1,103, 1,110, 1,128; 1,101, 1,109, 1,091 |
| Transcript file, kB | 458 | 210 to 218 |
| CPU per round, ms | 75, 90, 83; 100, 80, 71 | 76, 93, 90; 76, 94, 82 |
| Price age, p50, ms | 440, 459, 455; 472, 446, 435 | 460, 511, 472; 443, 460, 456 |
| Price age, p99, ms | 480, 534, 517; 587, 553, 461 | 519, 581, 581; 470, 542, 497 |

Five of six pairs of runs favor the old build in CPU and in p50, by more than the 1 ms that packing takes at this size. The machine's noise is as large, and the cause is not traced.

On `book`, a round wrote 1,367 and 1,365 kB before, and 970 kB in two packed runs. The transcript had 458 and 276 kB, so `book` will probably miss the half at 120 members too.
The p50 was 437 and 452 ms before, and 451 and 443 ms packed. A third packed run **failed**: validators waited up to 1.7 s for a core, polls timed out, the p99 was 2,953 ms,
and the lab reported a violation of inclusion in round 20. It is not traced, and the next run replaced its files.

About 0.7 MB per round does not depend on the committee, and 0.5 MB of that is `quotes.bin`. With ranges that are 1.8 bits wider at 120 members, `noise` would write about 3.6 instead of 7.5 MB.

## Options

| Option | Result |
|---|---|
| Variable shifts, and one report per pass over the ranges | Packing took 7.6 to 7.7 ms and unpacking 7.6 to 8.0 ms. With multiplications and four reports per pass, 4.7 to 6.6 and 5.6 to 5.9 ms. The two changes were not timed alone |
| Start the transcript after the log's write | No gain: the vote waited 6.8, 6.8 and 6.9 ms |
| Differences from the previous member, with a width per 8 values | Computed on one transcript of 16 members: 27 bits per pair on `noise` and 42 on `book`, where abstentions widen the blocks. Not built |
| S2, Zstandard, or the transport's coding | [9 to 44 ms](cpu-per-round.md#what-failed) for each copy |
| Keep the reveals as they arrive, at 9 to 22 bits | Each depends on its sender's previous one, so one damaged file would lose the later ones, and a relayed reveal has no such form. Not built |
| Write once: the log names a file that is then linked as the transcript | By calculation 4.1 MB on any market, and 2 ms less CPU. It puts a new file's sync before the vote, and makes the log depend on a fourth file. Not built, but it is the option that saves CPU |
| Pack only the transcript | By calculation 5.5 MB, with no delay of the vote and the same CPU. Not built |

## What I had wrong

I expected packing to take 2.5 ms, and the saved writes to pay for it. A synced write of 3.4 MB costs only 1.5 ms of CPU, so no scalar coding of 480,000 values does.

## Adopted for large rounds

The missing measurement was that of 120 validators on one disk. `wide` of the shared benchmarks ran on an idle machine of 32 EPYC cores, alternating with 9cdf2d5.
Each build had its own machine, so compare each with the release beside it.

| Build | Skipped of 40 | Price age p50, ms | p99, ms | CPU per round, ms |
|---|---|---|---|---|
| 2f06782e, unpacked | 3, 11, 2 | 1,337, 6,597, 3,543 | 9,863, 12,014, 7,407 | 148, 179, 176 |
| 9cdf2d5 beside it | 0, 6, 0 | 836, 978, 884 | 1,328, 2,275, 1,078 | 137, 134, 130 |
| 7d250a26, packed | 0, 0, 0 | 835, 817, 801 | 1,154, 1,078, 890 | 156, 152, 148 |
| 9cdf2d5 beside it | 1, 0, 0 | 844, 828, 815 | 1,716, 982, 953 | 138, 125, 121 |

The first machine's host was contended in the second and third pair of runs, and the other's in the first pair. The unpacked build also failed in its quiet run, and 3 to 8% of its results had no price.

**Decision.** Packing ends the backlog, which is worth its CPU. It applies only from 1 MiB of reveals on, so a round of 120 x 400 is stored as before, at no cost.
The suites of `internal/node` and `internal/store` also pass with packing at every size. In a lab run of 42 x 4,000, all validators were killed around the price vote, 32 restarted from a packed log, and every invariant held.

- One faulty member can widen every range, and the writes are then as large as before.
- A separate signer still logs the reveals unpacked.
- Writing once was considered again. The log would depend on a new file, whose creation adds up to three syncs before the vote, and 4.1 MB is more than packing leaves. It is still not built.
