# CPU between rounds, and memory under floods

## Problem

On single-core VMs a validator used 70 ms of CPU per round of 1 s, and 124 ms per round of 30 s. The target is 60 ms.
Under `byzantine-all-count`, honest validators reached 140 MB of RSS. The target is 80 MB.

All figures are from one shared 32-core AMD EPYC VM, Linux 7.3, Go 1.26.8, at a load average of 5 to 60. CPU variants ran
**side by side**: one 120 x 400 devnet on loopback with a 30 s period, in which the validator's ID selects the binary. Each
process was pinned to a core, had GOMAXPROCS=1 and served one stream. CPU is a group's median from
`/proc/PID/task/*/schedstat`. "Idle" runs from 2 s after a sample time to 0.45 s before the next.

## Idle time

Idle time cost 25 ms of an 83 ms round, in 360 context switches. `strace` showed two timers a second and little else. One timer
costs about 0.25 ms: it wakes a worker and the runtime's monitor thread (sysmon) several times each, with cold caches.
The floor is the two polls per source that fall in the window, about 4 ms.

| Each change on top of the previous one | Idle, ms | Whole round, ms, four rounds | Gain by itself |
|---|---|---|---|
| 217b9b7 | 25 | 79.0, 86.0, 82.0, 84.4 | |
| The damage check (1 s) and the file sync (5 s) wait for a signal | 17 | 70.9, 78.9, 70.9, 76.8 | 8.5 |
| The replica steps 4 times a period between rounds, not each second | 9.5 | 62.9, 68.3, 62.7, 69.2 | 8.6 |
| 5 ms of timer slack for sysmon | 7.2 | 57.3, 63.8, 57.2, 63.4 | 5.4 |

The fourth round includes the collection that the runtime forces every 2 minutes, 6 ms. With relayed entries on both sides,
all changes together gave 55.0, 60.2, 65.5, 96.3, 49.7 and 50.7 ms against 75.5, 82.1, 83.1, 125.9, 73.0 and 71.9 ms.
I did not find why the fourth of those rounds cost both groups so much; other jobs were running.

**The idle step** only looked for a step of the wall clock. A member whose clock steps follows the others' ticks, so the price
is paid only if two thirds of the clocks step forward together: the next round then starts within a quarter period, and not
within 1 s. A `timerfd` with `TFD_TIMER_CANCEL_ON_SET` would remove that and three more wake-ups; it was not built. Two things
had silently relied on the step. The status snapshot now gets one step 1 s after the last input. And a pause is measured from
1 s before the missed step, or the feed would expect the next sample 7.6 s late.

**The file sync** first waited 5 s after a write, which at a 1 s period is exactly when a later round is published.
It now runs 150 ms after a whole number of periods.

**Sysmon** sleeps 20 µs plus the default slack of 50 µs while the process is busy, and starts over after each system call
from idle. It still took 8 ms a round after the timers were gone.

| Option | Result |
|---|---|
| Slack for the whole process | Not built: it would delay the sample timer, and so price age |
| Writing `/proc/TID/timerslack_ns` | Used for the first measurement. Needs CAP_SYS_NICE |
| A C constructor raises the slack, and `init` restores it on the workers | Threads that the runtime's template thread starts kept it, so some timers would be late |
| **A signal handler calls `prctl` on the sysmon thread** | Chosen. It relies on sysmon being the second thread, which a test checks |
| 2 ms of slack | Gains 1.5 to 4.8 ms |
| **5 ms** | Gains 0.4 to 3.0 ms more |

The cost is that a goroutine in a blocking system call can keep the core for 10 ms, the length of a time slice. Price age did not
suffer. `oracle-lab run`, `wan5`, 15 rounds of 2 s, alternately:

| | p50 / p99, ms | CPU, ms | Peak RSS, MB |
|---|---|---|---|
| b9abceb | 533 / 597, 581 / 685, 529 / 624 | 60.6, 63.2, 63.9 | 53, 54, 53 |
| All changes but the slack | 542 / 650, 530 / 616, 530 / 622 | 61.3, 62.3, 62.2 | 49, 49, 48 |
| All changes | 534 / 579, 527 / 595, 527 / 563 | 53.9, 56.3, 55.7 | 48, 49, 48 |

Wrong guesses: `GODEBUG=madvdontneed=0` and `GOGC=off` changed idle time by nothing measurable, so neither scavenging nor
collection is the cost. `perf record -p` added 37 ms a round to the processes that it watched, because it works at each context switch.

## What remains in a round

From a system-wide profile of one round, in ms: Ed25519 checks of commits 10, receiving 10, sending 8, sources 4 (parsing 2.6), the scheduler 3,
sysmon 3, the log and the store 3, the median 1. Nothing here was changed:

- Batch verification of Ed25519 accepts other signatures than the standard library does, so it would change which seals are valid.
- Reading a quote's three fields in one pass could save at most about 1 ms, and would need a second path beside GJSON's.
- The stream's heartbeat is one wake-up a round, and proxies need it.

## Floods

`byzantine-all-count`, the 81 honest validators, one run per row. The machine was overloaded, so price ages are left out.

| Each change on top of the previous one | Peak RSS p50 / max, MB | CPU p50 / max, ms | Sent p50 / max, MB |
|---|---|---|---|
| 217b9b7 | 92 / 140 | 315 / 539 | 2.5 / 21.9 |
| Repeated history is shared among the members; responses shrink with the backlog; one budget for send queues | 74 / 108 | 286 / 488 | 2.5 / 6.9 |
| Unsolicited messages up to 128 KiB, not 2 MiB; 16 MiB for all unfinished replies (with a heap profiler running) | 74 / 94 | 270 / 343 | 2.2 / 8.6 |
| 20 MiB of heap headroom, at least 75%, in place of the ballast | 65 / 93 | 307 / 381 | 2.1 / 7.3 |
| 16 MiB, at least 50%; 8 MiB for replies; forgers are not asked again; other commits changed the protocol and the attack too | 59 / 68 | 270 / 355 | 2.6 / 8.7 |

The changes within a row were not measured apart, except that forged history was 6% of a victim's profile before the last row.

- I expected send queues to be the whole story. But flooders also replay the history responses that they have drawn, and 39
  throttled readers each held an unfinished megabyte.
- A fixed number of slots for large replies, as outsiders have, was rejected for members. On a slow link each retry would evict the reply
  that is nearly complete. Members are charged by size, and the oldest reply goes first.
- Send queues count only messages with one recipient. A broadcast is stored once, and counting it per queue would close healthy
  connections of a large committee.
- The ballast was counted as live, so the heap grew to twice the live data plus 16 MiB. It helped only a small heap.
- A floor of 50% for every heap slowed `BenchmarkCatchUp`, which runs 120 validators in one process, from about 2,600 to
  about 2,200 rounds/s. A heap above 80 MiB therefore keeps 100%: 2,640, 2,490 and 2,890 against 2,830, 2,480 and 3,080 with the ballast.

Alternately, with the same protocol and attack on both sides:

| | Peak RSS max, MB | CPU p50, ms | CPU max, ms | Sent max, MB | Price age p50 / p99, ms |
|---|---|---|---|---|---|
| Before | 121, 116, 120 | 319, 319, 271 | 535, 549, 489 | 21.7, 21.8, 21.4 | 1,804 / 2,707, 1,783 / 3,496, 1,856 / 2,933 |
| After | 71, 70, 67 | 270, 286, 248 | 353, 380, 329 | 9.7, 9.1, 9.2 | 1,762 / 2,857, 1,788 / 3,141, 1,816 / 3,169 |

The bounds add up to about 50 MiB for 39 members: 12 in send queues, 8 in replies, 10 in unfinished small messages, 10 for later
heights, and 10 in the inbox. A flood that fills all of them at once would take a validator to about 110 MB; none of the lab's behaviors does.
A reconnect still resets the height from which history counts as repeated, because a wiped peer needs that. History is 70% of the
bytes that the flood draws, and committee documents 17%.

[flood.md](flood.md) continues from here.

## Deleting the runtime tuning

The signal handler, the raw system calls and the GC controller each needed a page to explain, and were kept for a CPU target of 60 ms
that no user notices: 60 ms is 0.2% of a core at 30 s rounds. `oracle-lab run`, 120 x 400, `wan5`, 17 rounds of 2 s, all four variants in turn, three
times, on the shared VM at a load average of 13 to 27, on the protocol of df30b80:

| Each deletion on top of the previous one | Price age p50 / p99, ms | CPU per round, ms | Peak RSS, MB |
|---|---|---|---|
| Nothing deleted | 548 / 593, 528 / 563, 521 / 580 | 55.6, 50.6, 47.6 | 49, 49, 48 |
| The signal handler | 542 / 659, 530 / 609, 524 / 597 | 62.3, 58.4, 57.0 | 49, 49, 49 |
| Raw system calls | 541 / 616, 534 / 621, 530 / 623 | 67.5, 67.3, 69.1 | 52, 49, 49 |
| The GC controller (`GOGC=100`) | 531 / 700, 531 / 582, 535 / 623 | 68.4, 65.3, 70.3 | 39, 40, 37 |

The handler saved 8 ms, the raw calls 9 ms, and the controller nothing. The median price age is the same throughout. The p99, which is the worst of 17 rounds, was
17 to 66 ms lower with the handler. Here 120 processes share 32 cores, and the wait for a core rose from 60 to 80 ms a round without it, so I attribute that to
the machine. It was not measured with a core per validator.

I expected the controller to matter under a flood, where it had cut the peak from 93 to 68 MB together with other changes. It does not. `byzantine-all-count`, 12 rounds, alternately:

| | Peak RSS, MB | CPU per round, ms | Price age p50, ms |
|---|---|---|---|
| Controller | 63, 63, 62 | 325, 311, 333 | 1,443, 1,403, 1,560 |
| `GOGC=100` | 61, 65, 61 | 316, 309, 312 | 1,473, 1,462, 1,322 |

All three are deleted. `variants/sysmon-timer-slack.patch` restores the first on 0db7721, `raw-system-calls.patch` the second on b8120db, and `gc-controller.patch` the third on cf0e2ac.

With a core per validator that conclusion was wrong for the second and the third, which are restored, and their patches removed: see [waiting-and-leaders.md](waiting-and-leaders.md).

## CPU per round on single-core machines

A healthy round cost 77 ms against a target of 40, and 176 ms at 4,000 pairs against 90. All figures are from 120 single-core EPYC VMs in `wan5` with a 2 s period.

System-wide profiles of 7 of those VMs at 0fe89c5, in ms per round:

| Work | 400 pairs | 4,000 pairs |
|---|--:|--:|
| Receiving 380 packets: read, decrypt, decode, queue | 16 | 22 |
| Ed25519 checks of commits | 12 | 12 |
| Sending 445 packets | 10 | 11 |
| Polling and sampling the sources | 7 | 58 |
| Scheduler and epoll | 6 | 7 |
| The runtime's monitor thread, 300 wake-ups | 3.5 | 5 |
| Storing reveals, mostly zeroing new page cache | 2 | 11 |
| Median | 1 | 11 |
| Garbage collection | 1 | 14 |
| Whole validator, with BLS and the rest | 83 | 190 |
| The VM's network tunnel, on the same core | 91 | 108 |

**The floor of 22 ms belongs to a faster core.** An Ed25519 check takes 103 µs here and 44 µs in the roofline, and the median 1.1 against 0.6 ms. At that ratio the floor is about 40 ms without sources.

Variants ran side by side: each VM ran another one in each of three runs of 13 rounds, and a fit of VM x run x variant removed the VMs' speeds. The standard error is about 0.6 ms.

| Each change on top of the previous one | CPU, ms | Gain by itself |
|---|--:|--:|
| Before | 78.1 | |
| curve25519-voi for Ed25519, with the standard library's rules (81 to 42 µs) | 74.1 | 4.0 |
| **1 ms of timer slack for the whole process** | 64.1 | 10.0 |
| Entry messages decoded without reflection | 63.9 | 0.2; the profile shows 1.6 |
| Pooled buffers for frames and digests | 63.3 | 0.6 |
| Linked buckets in the median (12.3 to 6.9 ms at 4,000 pairs) | 63.1 | 0.2 |

The last three aim at 4,000 pairs, where they were measured only together with the first two: 176 to 149 ms, on different sets of VMs.
`PriceFromFloat` now scales in floating point, and formats only near a tie: 21 ns per price.

- **Timer slack gains three times what the profile charges the monitor thread.** My explanation is that each of its sleeps programs a timer, which is a VM exit, and evicts the worker's caches.
  Above, I had rejected slack for the whole process because it delays the sample timer. That delay is at most 1 ms, the resolution of Go's timers anyway, and it needs no signal handler.
- curve25519-voi has had no commit since 2023, and validity of a seal depends on it. A test compares its verdicts with the standard library's on small-order, mixed-order and non-canonical keys and nonces.
  Its precomputed keys gain another 8%, under 1 ms a round, and were left out. **It was reverted** (`variants/curve25519-voi.patch`): 4 ms do not justify an unmaintained
  library in every validator and client, and a second implementation of a rule on which all must agree. The figures of this section include it.

What failed:

| Variant | CPU, ms | Its baseline |
|---|--:|--:|
| Sleeping 1 ms after each step, so that packets arrive in batches | 68.7 | 63.1 |
| The same for 3 ms | 64.2 | 63.1 |
| `SCHED_BATCH`, so that a packet does not preempt the tunnel | 62.8 | 63.1 |
| Slack of 4 ms; of 20 ms | 66.8; 66.7 | 67.6 |
| Slack of 20 ms, and an exact sleep of 2 ms; of 5 ms | 67.6; 63.7 | 67.6 |
| Profile-guided optimization | 67.3 | 67.6 |
| Transparent huge pages | 69.0 | 67.6 |

I expected batching to be the main gain. But a timer costs about as much as the packets' wake-ups that it saves, and only 5 ms gains anything, which each of five hops would add to the price age.
A sampling profile showed the 1 ms sleep as a gain of 11 ms, while `getrusage` showed a loss of 5: trust the accounting. `variants/batched-reads.patch` has the exact sleep.

Not built: dropping the read that returns `EAGAIN` (all reads together take 1.6 ms), caching aggregate keys (the signers differ per certificate), and buffering the lab's trace (0.6 ms, and a kill would lose it).

What remains is flat: packets 25 ms, Ed25519 8, BLS about 6, sources 6. One all-to-all step costs about 8 ms, so the next gain is a round without the tick broadcast.

Alternately on one set of VMs, 10 rounds each, with the protocol and the feed of a3c386c on the new side:

| | Price age p50 / p99, ms | CPU, ms |
|---|---|---|
| 0fe89c5 | 575 / 645, 586 / 676, 582 / 719 | 83.4, 84.3, 85.3 |
| a3c386c | 558 / 616, 566 / 609, 582 / 634 | 65.2, 66.4, 67.9 |
| 0fe89c5, 4,000 pairs; 119 hosts' histories | 664 / 793 | 193 |
| a3c386c, 4,000 pairs; 114 hosts' histories | 659 / 805 | 155 |

Both CPU targets are missed. At 4,000 pairs I expected the cheaper parsing of sources to add to the 27 ms above, and have no profile of that run.

## Copies, decoding, and what is left

Profiles of a0a1f7a on single-core VMs gave 70 ms per healthy round, 141 ms at 4,000 pairs and 327 ms under `attack-100mbit`. Two costs were avoidable:

- At 4,000 pairs a round's reveals, 1.9 MB, were allocated seven times: the frame, the entry, the prices, the log's record and batch, and the transcript and its frame.
  Garbage collection took 17 ms, and 5 ms of that were assists while the frozen set was logged, directly before the vote.
- Under attack, decoding took 22 ms, because `proto.Unmarshal` decodes the oneof through reflection.

Variants ran side by side in one `oracle-lab run` on the shared 32-core VM, at a load average of 30 to 75: 25 validators each, GOMAXPROCS=1, 8 to 12 rounds.
CPU is a group's mean from `schedstat`, with a standard error of 0.3 to 1.6 ms. Identical binaries differed by at most 1.3 ms. The load moves the baseline between runs, so compare only within a cell.

| Change, by itself | Scenario | CPU per round before and after, ms | Kept |
|---|---|---|---|
| A bulk message of one frame uses the pooled buffer | 4,000 pairs | 215.9, 214.1 | Yes, one line |
| The log and the transcript are written from reused buffers | 4,000 pairs | 214.1, 202.4 | Yes |
| Both | healthy | 92.5, 90.3 | |
| Votes and certificates are decoded without reflection | `stalls` | 139.5, 136.5; 101.3, 99.7 | Yes |
| **All three** | 4,000 pairs | **143.9, 134.9; 170.4, 156.2** | |
| 40 MiB of heap headroom in place of 16 | 4,000 pairs | 134.9, 130.1; 156.2, 153.8 | No: 20 MB more RSS, and floods fill the same headroom |
| The protocol loop waits on one channel, without `select` | `stalls`; 4,000 pairs | 139.5, 139.4; 101.3, 101.2; 202.4, 202.7 | No |

The reused buffers raise the peak RSS at 4,000 pairs from 77 to 80 MB. At 400 pairs it is unchanged.
The profile charged 2.5% to `select` and the channel, and removing `select` gained nothing. My explanation is that the first code after a wake-up pays for the cold caches, whichever it is.

Microbenchmarks that gained too little, under the same load:

| Variant | Before and after | Why it was dropped |
|---|---|---|
| The median reads tiles of 16 pairs, because reveals of 16 KiB share cache sets | 7.7 to 11.1 ms, 6.9 to 11.5 ms | The time is in the buckets' dependent additions, not in the reads |
| Ed25519 from cloudflare/circl 1.7.0 | 129 µs, 99 to 114 µs | 2 ms a round, for a second implementation of a rule on which all must agree |
| BLS with one Miller loop for both pairings | Medians of 2.44 and 2.45 ms | No gain |
| The same without the aggregate key's subgroup check | 2.44 and 2.20 ms | Under 1 ms in a healthy round, for a verification that is assembled from raw pairings |

Each step loops over all peers several times, which is quadratic per round. In a profile of the simulator at 300 members, `isBehind` was the largest such loop.
A cached bound on the peers' heights skipped it and the sync client's loop. The simulator's CPU time went from 19.3 to 18.6 s at 120 members, and from 98 to 118 s at 300, in one run each. That shows no gain, so it was dropped.

**Latency.** I expected work in front of the own entry or behind the decision to matter. On the VMs it is small, in ms at p50 / p99:

| | Healthy | 4,000 pairs | Attack |
|---|---|---|---|
| Sample time to the own commit, before its sync | 1.7 / 4.6 | 7.1 / 19 | 1.8 / 53 |
| Decision to the client's receipt | 3.2 / 13 | 4.0 / 26 | 4.3 / 37 |

So these were not built. Their gains are estimates:

- Forwarding a decision before the round is stored and the log is reset: about 3 ms. The certificate can hold an own vote of the same step, which must be durable first.
- Keeping the Merkle tree of `BuildRound` for the API: 3 ms for the first read of one pair at 4,000 pairs. Binary streams need no tree.
- Collecting garbage between rounds: at 4,000 pairs a collection now falls in about one round of three.
- Committing before the inbox is verified: 12 ms, and only for a member that has stalled for longer.
- Per-key tables for Ed25519, the largest item left at 13 ms. No maintained library has them with the standard library's verdicts.

**What is left is packets.** The VMs' tunnel takes 97 ms per healthy round on the validator's core, and 47% of the segments that a validator sends are bare acknowledgements.
An acknowledgement could ride on the next message only if it waited about 200 ms, and every retransmission would then wait as long. Both CPU targets remain missed.
