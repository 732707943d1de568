# Limits on machines

## Questions

What breaks first beyond [the measured scenarios](time-table.md): 16,384 pairs, a period of 100 ms, 300 members, slow disks, an MTU of 1,500, or a handover with restarts and power losses? Does the network recover by itself after an overload?
One machine cannot answer that: 120 validators saturate its cores and its disk at a fraction of these loads, its links have no congestion control, and a killed process keeps its page cache.

The machines are those of the table. [The scenarios](scripts/time-table/limits) run with the same scripts.
Each ran once, and [`results/`](scripts/time-table/results) has the output. Times are in ms.

## Results

**No run had a fork, two values for a round, a lost served round, a crash or a lasting halt.** Every overload made rounds late or skipped, and most left some without prices.

| Scenario | Commit | Published | Price age p50 / p99 | Rounds without any price | What limits it |
|---|---|--:|---|--:|---|
| `healthy`, MTU 1,500 | 8183c44e | 100 of 100 | 467 / 596 | 0 | Nothing new: the machine computes for 41% of a core, against 37% |
| `wide`, MTU 1,500 | 8183c44e | 70 of 70 | 585 / 1,375 | 0 | Nothing new |
| `max-pairs`: 16,384 pairs at 1 s | 002b10e6 | 17 of 40 | 8,855 / 21,078 | 3 | The links, through repeated reveals: 6.8 MB per round |
| The same | bbafdba7 | 36 of 40 | 3,128 / 11,216 | 0 | CPU: 615 ms per round, at 2.2 MB |
| `min-period`: 100 ms | 002b10e6 | 281 of 700 | 3,161 / 4,941 | 5 | CPU: 4 rounds a second |
| `many-members`: 300 at 1 s | 8183c44e | 33 of 60 | 9,227 / 14,780 | 2 | CPU: two or three validators on two cores |
| `overload`: 4,000 pairs, and disks of 20 operations and 2 MiB a second for 35 s | 8183c44e | 60 of 85 | 661 / 22,830 | 3 | The disks, where a sync takes about half a second |
| `handover`: 4,000 pairs at 500 ms, with attacks and crashes | 002b10e6 | 70 of 150 | 4,583 / 18,634 | Not counted | CPU, and the links after restarts |

- **16,384 pairs** collapsed without a fault. The median member filled its link with repeats, and went on sending for 25 s after the last sample ([CO830](bugs/CO830-state-answers-repeat-reveals.md)). Full send queues then closed connections, which showed [CO800](bugs/CO800-reply-on-a-replacing-connection.md).
  After those fixes the steady state is 2,000 to 2,700 ms, but 39 rounds were late at some node ([CO832](wide-rounds.md#what-remains)). Validators held up to 1,116 MB, above the lab's limit of 632 MB. The first run had one firm price that was 61 bps off, which was not traced.
- **At 100 ms** the members keep sampling rounds that are up to 2.8 s overdue, and then skip about 28. So the staleness is 3.5 s, against 1.0 s at a period of 1 s (CO316). Skipping as soon as the window is full might bound that; it was not tried.
  Two seals after the last measured round omitted the commit of a machine with 131% steal (KP14).
- **300 members** need 204 ms of CPU per round each, and the tunnel needs more than that, so this run measures the shared machines. It shows no halt, with seals that failed up to 10 views. A run with a machine for each member remains open.
- **After the slow disks the network recovered by itself.** The limit ended at round 55. Round 57 took 1,420 ms, and round 60 took 579.
- **The handover** took place. After members had restarted, seals failed 7 to 9 views. After a crash of every node the next round took 17 s, and the price age stayed above 4 s until the end.
  One host was missing from this run through an error of the launch script, so its nodes are unchecked. The run was not repeated after CO830.

## Power losses

`oracle-check` ran [this schedule](scripts/time-table/limits/power-loss-schedule.toml) at bbafdba7, with 120 validators, 20 standbys, 400 pairs and a period of 1 s.
Every disk was limited to 100 operations a second for 43 s, and meanwhile two regions lost power. After a handover, every machine lost power three times, the second time 8 s after its return.
The external faults came 13 to 17 s later than scheduled, and were logged as they happened. **So no power loss hit the handover itself.**

27 rows held, including `certificate`, `agreement`, `order`, `history`, `durability` and `deadline`. All 44 rounds on the slow disks were published, and a current round followed each total loss within 4.4 to 5.3 s. Three rows failed:

| Row | Violations | Cause |
|---|--:|---|
| `freshness` | 71 | Validators reported `active` while they still marked their latest value as stale ([OP801](bugs/OP801-active-before-recovered.md)). The listed cases all followed the last power loss |
| `counting` | 2 | Round 197, the third after the last restart, lacked two timely commits. It was not traced |
| `consumers` | 1 | [The known false alarm](../docs/internals/check.md#what-is-checked): round 185 was the base of a restart, and had no certificate of its own |

## The lab

The lab reported a violation of `secrecy` with 300 members, which was [its own error](bugs/RV802-queue-as-clock-offset.md).
