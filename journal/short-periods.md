# Short periods, and a validator's CPU per round

## Problem

On 120 machines, a period of 250 ms had a p99 price age of 2,289 ms against a target of 920, and a healthy round cost 95 ms of CPU against a floor of about 20.
**The floor is still far away: a healthy round got 5% cheaper.** The larger gain is that healthy rounds of 250 ms no longer take the slow path. [The table](time-table.md) has the runs on machines.

## Method

120 validators need 8 s of CPU per round, so profiles on four cores used builds in which the round trips of `wan5` and the protocol's intervals were 8 or 16 times as long.
`perf record -e cpu-clock -g` covered those cores, with the kernel. Variants ran side by side, selected by the validator's ID. Other jobs shared the machine's caches, so a round cost 85 to 100 ms there, and 70 on idle cores.

## Where a healthy round goes

120 members, 400 pairs, `GOMAXPROCS=1`, in ms. The roofline is each item with warm caches, from the microbenchmarks in [signatures.md](signatures.md), [transport.md](transport.md) and [cpu-per-round.md](cpu-per-round.md).

| Work | Measured | Roofline | What limits it |
|---|--:|--:|---|
| Reading, decrypting and decoding 410 packets | 14.7 | About 12 for both rows, at 30 µs per packet | 357 packets are ticks, commits and reveals |
| Sending them, with the receivers' TCP on loopback | 11.1 | | |
| Four pairing checks and four shares | About 10 | 5.6 | The closure, two certificates of the seal, and one of the prices |
| Polls, the sample and the save | 10.3 | About 4 | Cache misses in the quotes |
| The scheduler and the monitor thread | 8.9 | 0 | One wake-up per packet, and a second one that the lab causes |
| 116 commit signatures | 5.9 | 3.4 | 96 point additions each |
| The protocol's rules, besides the other rows | About 6 | Not computed | No function has 1 ms |
| Results and their tree | 2.6 | 2 | |
| Garbage collection | 2.1 | 0 | |
| The transcript and the log, on tmpfs | 1.7 | Not computed | |
| Whole validator, with the lab's trace and the API | 84 | About 27 | |

The profile is flat, and most items cost twice their roofline, because each wake-up starts with cold caches. A second core adds 16 to 19 ms, of which 12 are the scheduler's.
On the machines, the network tunnel and the kernel take more time for a validator's packets than the whole validator does.

## Healthy heights took the slow path (CO841)

The floor of the unit T was half the period, with the comment that only a local network can run that fast. That had been false since rounds overlap.
At 250 ms in five regions, T was about 215 ms, and a healthy price height takes 230. So most members announced their sets to everyone just before the decision arrived, and the load delayed the next height.

| Option | Result |
|---|---|
| A floor of 220 ms at every period | Not built: each withheld entry would cost a local network at 100 ms more than two periods |
| At least the round trip to the farthest member | Not built: in `us-west` that is 170 ms, which leaves the same T |
| **At least twice that, which bounds the distance of any two members** | Chosen |
| A member with a complete set stays on the fast path for longer | Not built. It would also save the announcements after a short stall, but a set that is complete at some members only would start view 1 later |

**Progress and inclusion.** T only rises, and never above its value at a period of 440 ms. A faulty member can raise it to that value in a local network by answering slowly, as it can at longer periods (CO300).
It cannot lower it, because the floor follows the farthest member. The cost is that a wait for a missing entry at 250 ms lasts 270 ms instead of 215.

## The tick announces the round

A member that published a round sent a status to each member that had not signed it, about 50 packets, before it stored the round for its clients. At short periods the next tick says the same within 250 ms.
[The rule](../docs/reference/tuning.md#collecting) omits that status only after a round on the fast path, on schedule, and with room in the window.

**Progress.** A timer sends the status after 2T if no tick has. **Inclusion.** A commit depends on the header one window back. The slots up to that one open a period apart, because no tick is overdue, and their periods cover the wait for a fetch.
Faulty aggregators can withhold the certificate from a member. It then announces its set and gets the decision in the answers, as before. If it has not frozen its set, it fetches the round up to 2T later than before, and casts no price vote meanwhile.

## Each change by itself

| Change | Measured | Before | After |
|---|---|---|---|
| The floor of T | Simulator, 40 members at 250 ms with 300 µs per packet, three seeds: slow-path entries | 4,654, 4,650, 4,656 | 0, 0, 0 |
| | Packets per round, p50 | 273, 274, 278 | 213, 211, 208 |
| | Price age p50, ms | 464, 463, 467 | 442, 442, 443 |
| | Its p99, which is the backlog of the launch | 973, 994, 996 | 1,021, 1,040, 1,043 |
| The tick announces the round | Simulator, 120 members at 1 s with 100 µs per packet, one seed, with the launch: packets; price age p50 | 617; 431 | 568; 427 |
| Restart requests and the clocks' lag are counted once per change of a status | The simulator's own CPU time, 60 members with rotating restarts and pauses, three seeds, s | 18.0, 18.6, 21.0 | 10.8, 12.1, 12.3 |
| Ed25519: 12 doublings instead of 28, and the table's entries are copied before the additions | One check among 120 keys with cold caches, four alternating runs, µs | 41, 40, 40, 31 | 32, 27, 27, 25 |
| Stream readers yield, and the last batch is short | `BenchmarkStreamLoad/100000` on two cores: p99 lateness of a timer, ms | 14.8, 15.6, 25.8 | 4.0, 3.7, 4.8 |
| | p99 duration of a sample, ms | 10.4, 9.9, 25.4 | 3.3, 3.4, 6.8 |
| | Cores used | 0.31, 0.35, 0.38 | 0.36, 0.36, 0.37 |

The two changes to the streams were not timed apart. With all changes, six validators with five streams in a crash had a price age of 400, 399 and 398 ms against 434, 420 and 418, and a p99 of 453 to 459 against 470 to 487. Their CPU time did not fall.
The scans for restarts were 7 to 9% of a validator in the profiles of `mixed` and `attack` on machines, which include the launch. One fenced member made every step sort all claims. The traces of 80 seeds are unchanged.
A key's table grows from 8 to 15 KB.

## All changes

`fast.toml` with another seed and three periods, on one idle machine of 32 EPYC cores. The commits alternated: 143333bf, and that commit with only these changes. Every run passed the lab's check.

| Period, rounds | Commit | Price age p50, ms | p99, ms | CPU per round, ms | Slow-path entries |
|---|---|---|---|---|---|
| 1 s, 14 | Before | 452, 452, 454 | 502, 467, 473 | 73.2, 70.7, 71.7 | 0 |
| | After | 451, 449, 450 | 467, 467, 472 | 68.6, 66.4, 67.7 | 0 |
| 500 ms, 24 | Before | 455, 453, 460 | 482, 470, 489 | 65.5, 64.8, 69.4 | 0 |
| | After | 451, 450, 449 | 475, 465, 492 | 63.2, 63.8, 63.5 | 0 |
| 250 ms, 48 | Before | 633, 571, 1,017 | 803, 655, 1,542 | 59.3, 56.4, 59.3 | 10,969, 6,721, 9,802 |
| | After | 541, 546, 577 | 619, 604, 733 | 52.0, 51.3, 54.6 | 131, 156, 687 |

At 250 ms the validators need about 25 of the 32 cores. A period of 500 ms is as fast as 1 s here, so its median of 817 ms on machines is not caused by the order of the price heights.
In the machines' run at 250 ms, five or six of them had 80 to 120% steal time and were late in nearly every round, so only 16% of the seal freezes were complete. Those waits, and the failed views that follow, remain.

## What failed

| Variant | Result |
|---|---|
| The reader that has received a packet runs the step itself, so that it wakes no goroutine (`variants/inline-steps.patch`, a prototype without error handling) | 113.8 against 113.1 ms on two cores, and 111.0 against 112.4. I expected 10 ms. The runtime wakes the second thread after each poll of the network, whatever the goroutine then does |
| Fewer doublings alone | 34 to 43 µs with cold caches. The misses were the larger cost |
| 4 doublings, with 31 KB per key | 26 to 33 µs, like 12 doublings |
| A cache for the count of the ticks | Dropped without a measurement: in a healthy round, nearly every step that counts has a new tick |

## Past the scenarios

| Case | Result |
|---|---|
| Ten processes at 100 ms on a local network, beside 48 busy loops on their four cores for 10 s | Ages reached 5.8 s, 59 rounds were skipped, and one had no price. About 3 s after the load, the age was 42 ms again |
| Simulator, 30 members at 250 ms, up to 650 µs per packet, after 40% have paused for 1.5 s | The backlog drains in 5 to 10 s, and no round is skipped |
| Simulator, 300 members at 1 s, 100 µs per packet, 20 pairs | 491 / 524 ms, with no slow path. A round takes 335 ms of modeled CPU, so 250 ms needs two whole cores |
| 100 ms in five regions | It never keeps up: [CO840](bugs/CO840-period-below-two-delays.md) |

## What stands in the way

- **The tick.** It is 29% of the packets, and it makes a slot take two delays, so a backlog at 250 ms drains by only 30 ms a round. At periods up to the lead it could travel with the previous commit.
  The member would then tick before the slot is open and a whole period ahead, which changes the fence's bounds and the choice of the round. It was not built.
- **Two of the four pairing checks** could be one, because the closure and the notarization usually have the same signers. I estimate 2 ms, for a change in the safety packages.
- **Stream messages** cost 3.5 µs each. A third of that is the quote's history, and the rest is spread over the scanner, the lookups and the socket.
