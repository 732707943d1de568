# CPU per round, and the regressions since 4f00945

## Problem

With 120 validators on one machine of 32 cores, 4,000 pairs at 1 s had a p99 price age of 4.8 to 11.3 s (CO316). A round cost 82 ms of CPU at 400 pairs and
175 ms at 4,000, against targets of 35 and 65 ms. **Both targets are still missed.** [The last section](#against-9cdf2d5-final) has the present figures. The backlog on a shared disk ended with [packed reveals](reveals-on-disk.md#adopted-for-large-rounds).

"EPYC" below is an otherwise idle virtual machine of 32 AMD EPYC cores. "Xeon" is 8 reserved cores of a loaded Intel machine, whose speed varied by a factor of 1.6, so variants alternated.
Profiles are from `perf record -e cpu-clock -g` on all cores. Go's own profiler charged a fifth of the samples to `asyncPreempt` on a saturated machine.

## CO316 has four causes

| Cause | Evidence | State |
|---|---|---|
| Every validator saved its quotes in the same round, every 15 s | A save took 70 ms. On tmpfs, the machine went from 27% idle to 6%, and round 11 took 1.9 s | Fixed: the member's key selects the round |
| Cached transcripts took 408 MB of new pages a second | This machine's first use of memory is slow: filling 56 GB took 19 s, and 3 s the second time. Writing a transcript took 15 ms a second | Fixed: 2.4 ms after eviction, in a second run. The heap's growth still slows a machine's first run |
| **120 validators write 890 MB/s to one disk** | Each writes every reveal twice, to the log and to the transcript. `dd` fell from 3 GB/s to about 450 MB/s after 12 GB. Rounds back up exactly when I/O wait rises to 30 to 50% | Fixed later, by packing the reveals |
| A backlog does not drain while the load lasts | The slow path costs about 1.4 times a healthy round's protocol work, and the window keeps it busy | Open |

| `wide` on EPYC, one run each, after the memory's first use | Skipped | p50 / p99, ms | CPU, ms | Sent, MB |
|---|--:|--:|--:|--:|
| tmpfs, b6434fc0, 25 rounds | 0 | 877 / 1,910 | 181 | 3.5 |
| tmpfs, with these changes and the reveal coding, 30 and 40 rounds | 0, 0 | 817 / 1,035 and 823 / 1,144 | 158, 159 | 1.4 |
| tmpfs, 9cdf2d5 | 0 | 652 / 875 | 127 | 2.0 |
| Disk, with these changes | 4 of 40 | 1,476 / 9,928 | 159 | |
| Disk, 9cdf2d5, which writes half as much | 1 of 40 | 814 / 1,912 | 127 | 1.9 |

A validator with its own disk writes 7.4 MB/s, so the third cause belongs to the benchmark. It still costs SSD wear, and a larger sync before each price vote.

**Repairs do not feed the overload.** In a collapsed network of 72 validators, a round sent about 7% more bytes, and polls took no more time. On EPYC, second builds of a block added a fifth to the first.
The added work is the slow path itself: its announcements, and votes to all members.

My wrong guesses: that each reset of the log rewrote the reveals of all open slots (only the slot after the tip has a frozen set); and that ext4 cost 37 ms a round more than tmpfs (the tmpfs run came second, on used memory).

## Each change by itself

| Change | Measured on Xeon, three alternating runs | Before | After |
|---|---|--:|--:|
| Results: tiles, a sampled first range, no branch on a price | 120 x 4,000 | 40 to 42 ms | 23 to 24 ms |
| | 1,000 x 4,000 | 461 to 469 ms | 150 to 176 ms |
| Results on all cores | 120 x 4,000 on two cores, not alternating | 22 ms | 12 ms |
| Tiles of 128 pairs instead of 16 | Loading tiles, in two EPYC profiles | 5.8 ms | 1.4 ms |
| Ed25519 with a table per key | One check | 92 to 94 µs | 43 to 49 µs |
| | A round's commits, in profiles | 12.5 ms | 6.8 ms |
| Bounds are copied as bytes | Decoding and hashing a reveal of 4,000 pairs | 59 to 61 µs | 54 to 56 µs |
| A poll's entries are matched against the previous one's keys, and the search for an error skips them | 400 entries of Binance; Kraken; OKX | 400; 1,060; 848 µs | 267; 678; 364 µs |
| The quotes' encoder writes in place | A save of 12,000 quotes | 70 to 71 ms | 49 to 50 ms |

Only these changes, on b6434fc0, in the lab on Xeon:

| Network | CPU per round before, ms | After | p99 before, ms | After |
|---|---|---|---|---|
| 120 x 400 at 2 s | 56, 59, 63 | 49, 34, 45 | 1,141, 1,552, 2,184 | 947, 688, 876 |
| 40 x 4,000 at 1 s | 88, 86, 70 | 77, 88, 59 | 1,818, 1,132, 689 | 829, 1,330, 602 |

On EPYC, a healthy round of 400 pairs took 77 ms with these and all other changes of the time, against 82 ms before and 72 ms at 9cdf2d5. A saturated machine handles messages in batches, which is why the Xeon figures are lower.

[cpu.md](cpu.md) had rejected a second implementation of Ed25519, for an unmaintained library. This one is 100 lines on the group operations of filippo.io/edwards25519, which was a dependency already.
It evaluates the standard library's equation exactly, and the earlier comparison on crafted keys and nonces is now its test.

## What failed

| Variant | Result |
|---|---|
| Selection by filtering all quotes once per quantile, without branches | 24 ms against 29. One outlier costs three more passes, which the sampled range avoids |
| Profile-guided optimization | 78, 80, 78 ms against 82, 80, 81 at 40 x 4,000. It also recompiles every package |
| Reading ahead in the quotes, so that cache misses overlap (`variants/preload-quotes.patch`) | 84, 87, 79 ms against the same. Xeon has 300 MB of cache, and EPYC was not tried |
| Compressing a transcript with S2; zstd; the reveal coding | 1.4; 1.5; 2.6 times smaller, at 375; 130; 77 MB/s. That is 9 to 44 ms for each of two writes |

## The roofline

Approximate CPU per validator and round at 120 members, in ms, from profiles: 400 pairs on Xeon with pauses, and 4,000 on EPYC.

| Work | 400 pairs | 4,000 pairs | What limits it |
|---|--:|--:|---|
| Sending, receiving and the scheduler, with the lab's emulation | 30 | 42 | Three all-to-all steps. Only fewer messages help |
| BLS | 10 | 7 | About four pairing checks |
| Ed25519 | 7 | 7 | 96 point additions per commit |
| Polls: parsing, and the quotes' history | 4 | 25 | 24,000 entries, and cache misses in quotes of 1.2 KB |
| Sampling, and saving quotes | 2 | 20 | The same misses |
| Results and their tree | 4 | 15 | Three selections and a division per reveal and pair |
| Hashing, storing and collecting reveals | 4 | 14 | Copies of 3.4 MB |

Messages and signatures alone take 47 ms, so 35 ms needs a round with fewer broadcasts, not faster code. At 4,000 pairs, the feed takes 45 ms, and needs a compact layout of its quotes.

Next for CO316: **write the reveals once.** On the fast path, the log's frozen set and the expected transcript have the same bytes, so the record could name the transcript.
That changes the argument for durability, and a separate signer keeps the log on another machine, so it was not built here. [Packing the reveals](reveals-on-disk.md) followed instead.

## The earlier regressions

**Bytes at 400 pairs** rose from 0.25 to 0.40 MB. A reveal grew by 1,250 bytes, and 119 copies of that are 0.149 MB, so nothing else grew. With the reveal coding it is 0.20 MB.

**Price age from 4f00945 to 9cdf2d5.** 40 validators, 400 pairs, Xeon, three alternating runs:

| Mean, ms | 4f00945, disk | 9cdf2d5, disk | 4f00945, tmpfs | 9cdf2d5, tmpfs |
|---|---|---|---|---|
| Sampling | 0.8, 0.9, 1.2 | 2.0, 2.5, 2.2 | 0.8, 0.9, 0.8 | 1.9, 2.3, 2.5 |
| Decision to receipt | 0.8, 1.4, 1.6 | 1.8, 2.7, 4.6 | 0.3, 0.9, 0.4 | 0.4, 0.4, 0.7 |
| Price age, p50 | 444, 455, 458 | 452, 462, 478 | 442, 451, 445 | 446, 448, 454 |

Most of it is disk syncs: 2733db67 syncs the log's watermark after each batch, and 3041b481 syncs the transcript before the round. The rest is a slower sample. At 4,000 pairs on EPYC, 9cdf2d5 has a p50 of 814 ms on disk and 652 ms on tmpfs.
I found those commits in the history, and did not bisect. Their syncs protect data, so they have since been moved off a price's path instead of deleted. The healthy p50 / p99 on EPYC is now 549 / 573 ms against 563 / 631 at 9cdf2d5, in one run each.

**Whole rounds without a price at 1 s** were reproduced at 9cdf2d5 with 36 validators and pauses. In both such rounds, every member sampled just over a period late, and 55752a8d then reports nothing, so that no price looks newer than its round.
Overlapping rounds allow 3 s, which ends that within budget. I first suspected the schedule of polls, and 480 combinations of delays and estimates all had a price.

## A round of `no_sources` with timely samples (CO461, CO462)

One overloaded run of 40 x 4,000 at 1 s had such a round. Its logs were not kept, so the cause is inferred from a reproduction, not traced. Late responses of the lab's vendors were the first guess.
A backlog makes samples irregular, so a feed ran in virtual time with a vendor that changes in every response. Each interval between samples was drawn from 0.5 to 1.5 times a mean, and each sample was announced 0.9 to 1 s ahead.

| Abstentions in 2,000 samples: latency, mean interval | Before the fix of CO442, as in that run | After it | Now |
|---|--:|--:|--:|
| 5 ms, 0.5 s | 860 | 0 | 0 |
| 60 ms, 0.7 s | 406 | 37 | 0 |
| 60 ms, 1 s | 97 | 42 | 0 |
| 150 ms, 1 s | 13 | 10 | 0 |
| 300 and 500 ms, all three means (12,000 samples) | 2 | 0 | 0 |

So CO442 explains most abstentions, and a second cause remained (CO462). At 1 s, a vendor of 60 ms gets only its final poll. A sample that comes 0.5 to 0.7 s after the last one precedes that poll.
The last change is dated by the poll before the last, about 1.9 s ago, and was recent for only 1.6 s and three latencies. Every quote that always changes was then `overdue` at once.

That time is now 2.2 s at a period of 1 s, which is also when the response expires. It applies only until a response repeats the value, so timely polls detect a freeze as before. Periods from 1.75 s are unchanged.
A second poll in every round would also work, but would run during the agreement. `TestIrregularSamplesOfABusyQuoteArePriced` fails without the change.

- The first search showed 1.5% of abstentions at every latency. The mock's jitter had repeated one of its last 8 values, which counts as a cache.
- Samples that are announced 1.6 s or more ahead, and repeatedly come 0.8 s or more before that, still starved the polls in the search. By its code, the replica announces about a period ahead at most, except in a resumption, so this was not changed.
- Pause detection and the save of the quotes were only read. The first only adds polls, and the second only delays a sample.

## A fault of the lab (CO460)

A reset of the log repeats the commits of open slots. The lab traced each again, with the time of the reset, up to five times per round. It also watched only one salt, so its check of secrecy missed overlapping rounds.
`TestOverlappingReportsAreTracedOnceWithTheirReleases` covers both.

## A lead for the next profile

A profile of the simulator (120 members, 400 pairs, five healthy rounds, no real signatures) spent 15% in `Pacer.Advance` and 12% in `Requester.Advance`.
Both read every peer's status at every step, although few steps change one. A validator runs the same code, and its share there was not measured.

## Against 9cdf2d5, with the closure

120 validators ran on one otherwise idle machine of 32 AMD EPYC cores, with emulated `wan5` links. The commits alternated, with one warm-up and three timed runs each. The new commit is e40ca7a1.
The homes of the last workload were on tmpfs, because on one shared disk the new commit backs up (CO316). The host was contended in the second run of 9cdf2d5, and in the first of e40ca7a1.

| Workload | Commit | Skipped | Price age p50, ms | p99, ms | CPU per round, ms | Sent, MB |
|---|---|---|---|---|---|--:|
| Healthy, 20 rounds | 9cdf2d5 | 0, 0, 0 | 570, 623, 561 | 659, 716, 619 | 75, 97, 71 | 0.25 |
| | e40ca7a1 | 0, 0, 0 | 497, 493, 497 | 521, 515, 542 | 85, 84, 85 | 0.22 |
| Healthy at 500 ms, 80 rounds | 9cdf2d5 | 26, 29, 26 | 679, 821, 647 | 995, 1,181, 779 | 56, 66, 54 | 0.19 |
| | e40ca7a1 | 0, 0, 0 | 499, 497, 520 | 577, 601, 711 | 74, 74, 74 | 0.22 |
| Pauses at 1 s, 45 rounds | 9cdf2d5 | 14, 14, 14 | 1,084, 1,530, 1,068 | 1,463, 2,291, 1,412 | 71, 77, 65 | 0.23 |
| | e40ca7a1 | 0, 0, 0 | 1,090, 1,083, 1,083 | 1,166, 1,135, 1,127 | 107, 100, 99 | 0.30 |
| 4,000 pairs at 1 s, 40 rounds | 9cdf2d5 | 0, 0, 0 | 655, 665, 651 | 945, 960, 841 | 127, 131, 124 | 1.97 |
| | e40ca7a1 | 0, 0, 0 | 919, 721, 674 | 1,283, 1,069, 900 | 192, 161, 156 | 1.42 |

No run had a `no_price`. The warm-up of the new commit at 500 ms had a p99 of 2,322 ms. These scenario files keep a deadline of one period, which both commits miss at 500 ms and with pauses, and the new one in two runs at 4,000 pairs.

**A round costs more CPU than at 9cdf2d5 in every workload, and 4,000 pairs are still slower.** The healthy round rose from 77 ms before the closure to 85, in runs on different machines.
That is more than the 1.7 ms that the closure's signatures explain, and is not traced. The gains in p99 at 500 ms and with pauses are smaller than the spread of the old commit's runs.

## A validator's profile at 120 members

### Method

120 validators overload six cores: every round took the slow path and cost 122 ms, at a period of 4 s. So the profiled builds multiplied the round trips of `wan5` and the constants of `timer/timing.go` by 5,
with a period of 5 s. Six cores then act like 30, and rounds take the fast path and send the usual 0.22 MB. Polls and saves are more frequent per round than at 1 s.
The Xeon's speed varied by a fifth between runs, so variants ran side by side: the validator's ID selected its binary, and `perf` told them apart by name.

| Work in a healthy round of 400 pairs, before the changes below | ms | 9cdf2d5, in another run |
|---|--:|--:|
| BLS | 10.6 | 8.8 |
| Receiving and decoding | 9.3 | 11.3 |
| The scheduler and the runtime's monitor thread | 8.9 | 10.8 |
| Polls, the sample and the save | 7.4 | 8.1 |
| Sending | 5.5 | 6.0 |
| Ed25519 | 4.9 | 11.5 |
| Scans of all peers by the pacer, the restart policy and the sync client | 3.2 | 0.8 in the pacer |
| Results and their tree | 2.6 | 0.9 |
| Garbage collection | 2.0 | Not separated |
| The log and the transcript | 1.7 | 1.7 |
| Whole validator | 67 | 73 |

**The lab's share is 3 to 7 of the 67 ms.** Its timers, buffers and trace take 3.1 ms. It also wakes a validator twice per message, once to read the arrival time, so up to half of the scheduler's remainder is its cost.
On loopback, a write also runs the receiver's TCP.

**The rise with the closure is only partly traced.** It adds a signature and a pairing check, about 2 ms. It also adds messages at new times, so more steps, and each step scanned the peers.
The commits around it were not profiled. Without the scans, the rise is gone on EPYC.

### Each change by itself

Every result and message is unchanged. The simulator's traces of 400 runs equal those before the first change, and those of 300 runs equal those before the second.

| Change | Measured | Before | After |
|---|---|--:|--:|
| `peers.ClaimBounds`: a step compares with the extremes of all claims before it scans the peers | A round, median of 60 validators each | 87.6 ms | 83.1 ms |
| The responsive members are found once per change of a status | Their part of a round's profile | 0.74 ms | 0.05 ms |
| Ed25519 with tables of affine points | One check, four alternating runs | 35 to 47 µs | 29 to 36 µs |
| | A round's commits, in a profile | 6.2 ms | 5.4 ms |
| Keys of bounds without a division, one pass for the ages of both sides, and one for a tile | 120 x 4,000, three alternating runs | 21.1 to 24.6 ms | 16.7 to 17.7 ms |
| A pooled reveal leaves its bounds in its encoding | Decoding at 4,000 pairs, in a profile | 2.6 ms | 1.8 ms |
| | Garbage collection in that profile | 9.6 ms | 8.5 ms |
| The strings of a poll are scanned eight bytes at a time | Parsing in that profile, with a period of 7 s | 36.6 ms | 33.0 ms |
| [Packed reveals](reveals-on-disk.md#adopted-for-large-rounds), from 1 MiB on | Rounds skipped of 40 on one disk | 2 to 11 | 0 |

A false claim widens the bounds, and the scans then cost what they did before. [cpu.md](cpu.md) had dropped such a bound for the heights, after timing it in the simulator, where the peers stay in the cache.
In a validator, the first scan of a step misses the cache for each peer, so removing only some of the scans moves the cost to the next one.

### What failed

| Variant | Result |
|---|---|
| Reading ahead in the quotes, this time side by side at 32 x 4,000 | 95.7 ms against 93.0. The reads cost more than the misses that they save |
| One Miller loop for both pairings (`variants/one-miller-loop.patch`) | 1.68 to 2.06 ms against 1.74 to 2.01 |
| More heap headroom for large reveals | No effect. At 4,000 pairs, 70 MB or more are live, and the peak RSS is 200 MB, so the rule for large heaps mostly applies already |
| No `runtime.Gosched` before a step on two cores | 86.2 ms against 87.2, within the noise |

**A second core costs 12 ms a round.** `GOMAXPROCS=2` took 87 ms against 75 side by side, mostly in waking and parking the second thread. The lab gives each validator one.
The default stays, because a second core halves the wait for the results, and keeps a poll or a save from delaying the protocol loop.

I expected the two scans to be 27% of a validator, as in the simulator. They were 4%, because the simulator has no signatures, sockets or feed.

## Against 9cdf2d5, final

The machine and the workloads are those of [the previous comparison](#against-9cdf2d5-with-the-closure), without a warm-up. The new commit is ebac6df1, and the homes of the last workload were on tmpfs.
The host was contended in the second run of both commits, and less so in the third of 9cdf2d5. [The runs on disk](reveals-on-disk.md#adopted-for-large-rounds) are separate.

| Workload | Commit | Skipped | Price age p50, ms | p99, ms | CPU per round, ms | Sent, MB |
|---|---|---|---|---|---|--:|
| Healthy, 20 rounds | 9cdf2d5 | 0, 0, 0 | 567, 552, 568 | 612, 621, 637 | 77, 67, 75 | 0.25 |
| | ebac6df1 | 0, 0, 0 | 484, 498, 492 | 516, 599, 516 | 74, 78, 76 | 0.22 |
| Healthy at 500 ms, 80 rounds | 9cdf2d5 | 26, 26, 26 | 641, 635, 653 | 740, 754, 770 | 52, 50, 56 | 0.19 |
| | ebac6df1 | 0, 0, 0 | 491, 533, 495 | 561, 708, 553 | 67, 71, 67 | 0.22 |
| Pauses at 1 s, 45 rounds | 9cdf2d5 | 14, 13, 14 | 1,380, 1,106, 1,085 | 2,958, 2,242, 1,439 | 64, 68, 70 | 0.22 |
| | ebac6df1 | 0, 0, 0 | 1,075, 1,077, 1,071 | 1,121, 1,121, 1,108 | 85, 89, 86 | 0.30 |
| 4,000 pairs at 1 s, 40 rounds | 9cdf2d5 | 0, 0, 0 | 682, 670, 651 | 1,125, 940, 872 | 134, 125, 127 | 1.97 |
| | ebac6df1 | 0, 0, 0 | 647, 651, 646 | 787, 849, 766 | 144, 143, 144 | 1.40 |

No run had a `no_price`. Both commits miss the scenarios' deadline of one period at 500 ms and with pauses, and 9cdf2d5 did so once at 4,000 pairs.
The lab divides CPU time by periods, so the figures of 9cdf2d5 at 500 ms and with pauses include the third of the rounds that it skips.

An earlier comparison of `healthy`, at 2f06782e, gave 77, 109 and 83 ms of CPU against 77, 72 and 85, and a p99 of 527, 773 and 530 ms against 657, 643 and 715. Its host was heavily contended in the second runs.

**The price age is now lower than at 9cdf2d5 in every workload, and a healthy round costs about the same CPU. At 4,000 pairs, a round still costs 13% more. All three targets below are missed.**

| Target | Measured | What stops it |
|---|--:|---|
| 35 ms of CPU at 400 pairs | 76 ms | On Xeon, three all-to-all steps take 24 ms with the scheduler, of which the lab causes 3 to 7. Four pairing checks, four shares and 119 commits take 15 ms. That exceeds the target before any price is read. Only a round with fewer broadcasts and certificates can meet it |
| 65 ms at 4,000 pairs | 144 ms | The same 39 ms, and the table below |
| A p99 of 750 ms at 4,000 pairs | 766 to 849 ms | 120 validators need 17 of the 32 cores on average, and all at once in each phase. A validator waits 308 ms per round for a core. Separate machines do not have this limit |

| Work that grows with the pairs, at 120 x 4,000 and 1 s | Xeon, ms | Roofline |
|---|--:|---|
| Parsing 24,000 entries | 9 | 0.4 µs per entry. No function has over a sixth of it |
| Updating their quotes | 12 | 0.5 µs per entry, in 20 MB of history. Reading ahead gained nothing |
| The sample and the save | 16 | 12,000 readings of 1.1 µs. A smaller model of liveness would change the bounds |
| Results and their tree | 19 | 35 ns for each of 480,000 reports. By my estimate, a vectorized bisection takes half of that with AVX2, and needs C or assembly |
| Decoding and hashing reveals | 12 | SHA-256 of 3.4 MB alone takes 3.5 ms |
| Packing and storing them | 11 | Packing adds about 4 ms to the 6.5 of the two writes |

These rows come from profiles of different runs and from microbenchmarks. Polls and the sample alone take 37 ms, which is over half of the target.
The difference from 9cdf2d5 is mostly the bounds: a reveal has 7 bytes per pair instead of 4, and a result takes three selections instead of one.
