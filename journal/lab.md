# The scenario lab

Problem: run any scenario file on about 120 real processes on one machine, and get figures that
describe the product rather than the harness, with a checker that neither misses a violation nor invents one.

## Controlling the children

| Option | Outcome |
|---|---|
| A control socket per child | Not built. State must be replayed after each restart, a paused child misses updates, and several hosts need a remote channel |
| Every process derives the schedule from the scenario text and the clock | Chosen. Restarts and several hosts need nothing more |

Only `after` faults are dynamic. The child cuts its output at the message, appends a line to a file and
stops itself; the harness then kills or resumes it. The price of a static plan: selectors after a
rotation use the planned handover round, not the actual one.

## Link emulation

| Option | Outcome |
|---|---|
| The sender queues data until it is due | Not built. SIGSTOP and SIGKILL would take packets that are already on the wire |
| The sender stamps and writes at once; the receiver waits for the stamp | Chosen. No goroutine or queue besides the runtime's timers |

At 120 x 400 the nodes measured round trips 0.5 to 1.6 ms above the nominal ones (226.1 for 225, 2.5 for 2). In CPU
profiles of four validators, waiting took 2.6% and timers 1.7%, framing 0.9%, and tracing under 2%;
an unknown part of the scheduler's 8.8% comes on top. Reading `schedstat` inside the validator cost it 2 ms
per round, so the harness reads it. A write error must stay hidden until the reader reaches it: otherwise
a killed peer's reset closes the connection before its last, delayed vote is read.

## History size

Reveals are 190 kB per round, so a client recomputes each round after the run and the history keeps the result.
Compressed, a 30-round run had 180 bytes per validator and round, and 3.7 kB per audit. That projects to
25 MB for 1,000 rounds on 120 hosts.

## Does the checker work?

Unit tests doctor a history for each invariant, most with a legitimate neighbor. On real processes:

| Defect | Reported as |
|---|---|
| A quorum of exactly two thirds | `durability`, `partition`, `secrecy`, `validity` |
| A reveal on the seal's notarization | `secrecy`, `inclusion` |
| A halved-weight median | `validity` |
| 4 of 7 members skew | `validity` |

58 random scenarios of 4 to 10 validators and four faults each gave no safety violation, and four runs with missed deadlines.
Two were members still ignored after their bad signatures had stopped, which a later protocol fixed; one was a silent leader at a 1 s
period; one, after a wipe at a 1 s period, did not recur and was not diagnosed. Wrong guesses in the lab itself:

- A round was judged under its own committee, although the halted previous one still held the handover. That gave a false miss.
- A member that reports without sampling got a zero timestamp, which showed as a 38 s sampling spread.
- Deadline misses looked like protocol faults when the machine was overloaded: the healthy scenario gave maxima from 2.2 s to 5.1 s
  between runs. Hence `cpu_wait_ms_per_round` and its warning.

## Results

`oracle-lab run scenarios/NAME.toml`, 120 x 400 on `wan5`, 32 AMD EPYC cores shared with other clusters and builds
(load average 35 to 330). These are the last runs, spread over 45 minutes of protocol changes. They show safety and recovery;
their price ages are inflated by the waits for a core, which are summed over a validator's threads. Times are in ms.

| Scenario | Result | Published / skipped | Missed | Safety violations | Age p50 / max | Recovery | CPU per round | CPU wait |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| byzantine-all-count | pass | 30 / 0 | 0 of 30 | 0 | 1,723 / 3,347 | 0 | 254 | 1,355 |
| byzantine-all-heaviest | pass | 30 / 0 | 0 of 30 | 0 | 1,639 / 3,289 | 0 | 231 | 577 |
| byzantine-each-count | pass | 66 / 0 | 0 of 66 | 0 | 900 / 2,640 | 0 | 142 | 270 |
| byzantine-each-heaviest | pass | 66 / 0 | 0 of 66 | 0 | 850 / 3,170 | 0 | 106 | 101 |
| clock-skew | pass | 6 / 0 | 0 of 5 | 0 | 1,301 / 3,522 | 0 | 137 | 690 |
| crashed | pass | 20 / 0 | 0 of 20 | 0 | 639 / 2,216 | 0 | 82 | 228 |
| disks | pass | 26 / 0 | 0 of 24 | 0 | 691 / 1,950 | 6,810 | 122 | 818 |
| healthy | pass | 30 / 0 | 0 of 30 | 0 | 579 / 2,190 | 0 | 76 | 242 |
| kill-all | pass | 27 / 0 | 0 of 16 | 0 | 624 / 1,194 | 5,103 | 153 | 473 |
| partition-bridged | pass | 13 / 2 | 0 of 7 | 0 | 550 / 1,049 | 1,098 | 97 | 147 |
| partition-half | pass | 13 / 2 | 0 of 7 | 0 | 658 / 770 | 1,985 | 106 | 620 |
| partition-hour | pass | 10 / 118 | 0 of 6 | 0 | 1,058 / 3,300 | 3,327 | 72 | 389 |
| partition-three-way | pass | 13 / 2 | 0 of 7 | 0 | 719 / 869 | 1,808 | 105 | 496 |
| partition-two-thirds | pass | 13 / 2 | 0 of 7 | 0 | 657 / 2,649 | 4,469 | 124 | 455 |
| rotate-byzantine | pass | 14 / 0 | 0 of 14 | 0 | 655 / 1,322 | 0 | 140 | 332 |
| rotate-halt | pass | 16 / 4 | 0 of 14 | 0 | 656 / 3,243 | 3,246 | 120 | 976 |
| rotate-kill-all | pass | 23 / 5 | 0 of 17 | 0 | 705 / 2,673 | 32,110 | 170 | 858 |
| rotate-partition | pass | 17 / 1 | 0 of 13 | 0 | 995 / 2,626 | 3,506 | 163 | 846 |
| rotate-pause | pass | 14 / 0 | 0 of 12 | 0 | 662 / 1,198 | 0 | 103 | 504 |
| rotate-whole | pass | 22 / 0 | 0 of 22 | 0 | 656 / 2,142 | 0 | 128 | 438 |
| storm-pause-45 | pass | 4 / 0 | 0 of 1 | 0 | 815 / 883 | 728 | 178 | 754 |
| storm-pause | pass | 5 / 0 | 0 of 5 | 0 | 802 / 1,086 | 0 | 109 | 482 |
| storm-slow-links | pass | 10 / 0 | 0 of 10 | 0 | 1,555 / 2,211 | 0 | 251 | 343 |

The recovery of `rotate-kill-all` spans six consecutive kills within one round.

Earlier runs that failed, none on safety:

| Scenario | Failure | Cause |
|---|---|---|
| `clock-skew` | 2 of 6 rounds without prices | Members abstained after an unexpectedly early pulse. Fixed |
| `byzantine-all-count` | 29 misses, then 16 with 4.3 MB sent per round and 179 MB RSS | Overload, and the cost of floods and failed views, which was then cut |
| `byzantine-each-count`, `byzantine-each-heaviest` | 33 and 3 misses | Overload; `slow_leader` also went uncounted unless it won a lottery |
| `partition-bridged`, `kill-all` | 6, then 3 misses; 1 miss | Overload, and a backlog: rounds that start after their cutoff freeze at a bare quorum, so view 0 splits |
| `rotate-byzantine`, `rotate-partition`, `partition-hour`, `healthy`, `storm-pause` | 1 to 6 misses, or a round without prices | Overload: seconds of waiting for a core |

Open: `flood` raises an honest member's peak RSS from 57 to 167 MB. On 1 Mbit/s links the slow members' reveals straddle
the grace interval, so view 0 usually splits.

## The suite on commit f1882da

`oracle-lab suite`, two scenarios at a time beside a simulator sweep, one run each. `market-frozen-vendors` (33 minutes) was not repeated.

| Scenario | Result | Published | Skipped | Misses | Violations | Age p50 / p99 ms | Recovery ms | CPU wait ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| byzantine-all-count | PASS | 30 | 0 | 0 | 0 | 1640 / 2446 | 0 | 674 |
| byzantine-all-heaviest | PASS | 30 | 0 | 0 | 0 | 1429 / 1900 | 0 | 335 |
| byzantine-each-count | PASS | 66 | 0 | 0 | 0 | 1086 / 3225 | 0 | 582 |
| byzantine-each-heaviest | PASS | 66 | 0 | 0 | 0 | 947 / 1435 | 0 | 280 |
| clock-skew | PASS | 6 | 0 | 0 | 0 | 673 / 1628 | 0 | 357 |
| crashed | PASS | 20 | 0 | 0 | 0 | 581 / 692 | 0 | 142 |
| disks | PASS | 26 | 0 | 0 | 0 | 578 / 792 | 3354 | 217 |
| healthy | PASS | 30 | 0 | 0 | 0 | 552 / 918 | 0 | 173 |
| kill-all | PASS | 27 | 0 | 0 | 0 | 561 / 818 | 2857 | 196 |
| market-crash | PASS | 16 | 0 | 0 | 0 | 194 / 263 | 0 | 196 |
| market-early-pulse | PASS | 4 | 0 | 0 | 0 | 32 / 36 | 0 | 10 |
| market-frozen-pairs | PASS | 20 | 0 | 0 | 0 | 216 / 520 | 0 | 243 |
| market-healthy | PASS | 20 | 0 | 0 | 0 | 198 / 323 | 0 | 204 |
| market-vendor-faults | PASS | 16 | 0 | 0 | 0 | 203 / 257 | 0 | 213 |
| partition-bridged | PASS | 13 | 2 | 0 | 0 | 678 / 1039 | 1325 | 341 |
| partition-half | PASS | 13 | 2 | 0 | 0 | 560 / 853 | 1463 | 200 |
| partition-hour | PASS | 10 | 118 | 0 | 0 | 549 / 620 | 2090 | 24 |
| partition-three-way | PASS | 13 | 2 | 0 | 0 | 574 / 634 | 1660 | 179 |
| partition-two-thirds | PASS | 13 | 2 | 0 | 0 | 581 / 639 | 1527 | 165 |
| rotate-byzantine | PASS | 14 | 0 | 0 | 0 | 717 / 904 | 0 | 406 |
| rotate-halt | PASS | 16 | 4 | 0 | 0 | 573 / 2072 | 3201 | 195 |
| rotate-kill-all | PASS | 25 | 3 | 0 | 0 | 584 / 1440 | 24198 | 285 |
| rotate-partition | PASS | 17 | 1 | 0 | 0 | 781 / 1910 | 2972 | 496 |
| rotate-pause | PASS | 14 | 0 | 0 | 0 | 611 / 1154 | 0 | 224 |
| rotate-whole | PASS | 22 | 0 | 0 | 0 | 568 / 1361 | 0 | 268 |
| storm-pause | PASS | 5 | 0 | 0 | 0 | 813 / 1059 | 0 | 192 |
| storm-pause-45 | PASS | 4 | 0 | 0 | 0 | 693 / 705 | 866 | 344 |
| storm-slow-links | PASS | 10 | 0 | 0 | 0 | 1544 / 2023 | 0 | 334 |

## Suite on 61ac543

All 29 scenarios pass, two at a time. In an unfinished run of 161619b, `disks` missed 1 deadline and `rotate-partition` 2, from round 4
on. Three networks, a seed sweep and other jobs shared the machine then, at a load average near 100, and `disks` had not had its first fault.

| Scenario | Result | Published | Skipped | Misses | Violations | Age p50 / p99 ms | Recovery ms | CPU wait ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| byzantine-all-count | PASS | 30 | 0 | 0 | 0 | 1645 / 2504 | 0 | 460 |
| byzantine-all-heaviest | PASS | 30 | 0 | 0 | 0 | 1441 / 1944 | 0 | 262 |
| byzantine-each-count | PASS | 66 | 0 | 0 | 0 | 999 / 1768 | 0 | 240 |
| byzantine-each-heaviest | PASS | 66 | 0 | 0 | 0 | 902 / 1626 | 0 | 189 |
| crashed | PASS | 20 | 0 | 0 | 0 | 594 / 828 | 0 | 53 |
| disks | PASS | 26 | 0 | 0 | 0 | 565 / 771 | 2753 | 105 |
| healthy | PASS | 30 | 0 | 0 | 0 | 537 / 679 | 0 | 66 |
| kill-all | PASS | 27 | 0 | 0 | 0 | 550 / 632 | 3347 | 90 |
| market-crash | PASS | 16 | 0 | 0 | 0 | 244 / 317 | 0 | 179 |
| market-frozen-pairs | PASS | 20 | 0 | 0 | 0 | 232 / 406 | 0 | 161 |
| market-healthy | PASS | 20 | 0 | 0 | 0 | 199 / 334 | 0 | 137 |
| market-vendor-faults | PASS | 16 | 0 | 0 | 0 | 216 / 313 | 0 | 151 |
| partition-bridged | PASS | 13 | 2 | 0 | 0 | 622 / 1124 | 1233 | 164 |
| partition-half | PASS | 13 | 2 | 0 | 0 | 548 / 619 | 1415 | 78 |
| partition-hour | PASS | 10 | 118 | 0 | 0 | 562 / 629 | 2132 | 26 |
| partition-three-way | PASS | 13 | 2 | 0 | 0 | 551 / 586 | 1451 | 77 |
| partition-two-thirds | PASS | 13 | 2 | 0 | 0 | 552 / 663 | 1455 | 83 |
| rotate-byzantine | PASS | 14 | 0 | 0 | 0 | 660 / 1135 | 0 | 244 |
| rotate-halt | PASS | 16 | 4 | 0 | 0 | 568 / 1944 | 3008 | 115 |
| rotate-kill-all | PASS | 26 | 2 | 0 | 0 | 538 / 634 | 19746 | 93 |
| rotate-partition | PASS | 17 | 1 | 0 | 0 | 621 / 1047 | 2903 | 150 |
| rotate-pause | PASS | 14 | 0 | 0 | 0 | 544 / 1311 | 0 | 96 |
| rotate-whole | PASS | 22 | 0 | 0 | 0 | 547 / 757 | 0 | 129 |
| clock-skew | PASS | 6 | 0 | 0 | 0 | 1054 / 1351 | 0 | 485 |
| market-early-pulse | PASS | 4 | 0 | 0 | 0 | 50 / 72 | 0 | 6 |
| storm-pause-45 | PASS | 4 | 0 | 0 | 0 | 578 / 607 | 875 | 388 |
| storm-pause | PASS | 5 | 0 | 0 | 0 | 991 / 1308 | 0 | 219 |
| storm-slow-links | PASS | 10 | 0 | 0 | 0 | 1376 / 1471 | 0 | 313 |
| market-frozen-vendors | PASS | 128 | 0 | 0 | 0 | 199 / 654 | 0 | 160 |

## Suite on c1089da

All 29 scenarios pass, two at a time. A run of 9eb6594 was stopped after 9 passes, to fix a [stall](incumbent.md#two-stalls-that-the-lab-found) that it showed.

| Scenario | Result | Published | Skipped | Misses | Violations | Age p50 / p99 ms | Recovery ms | CPU wait ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| byzantine-all-count | PASS | 30 | 0 | 0 | 0 | 1590 / 2476 | 0 | 479 |
| byzantine-all-heaviest | PASS | 30 | 0 | 0 | 0 | 1486 / 2069 | 0 | 357 |
| byzantine-each-count | PASS | 66 | 0 | 0 | 0 | 979 / 1809 | 0 | 223 |
| byzantine-each-heaviest | PASS | 66 | 0 | 0 | 0 | 929 / 2283 | 0 | 236 |
| clock-skew | PASS | 6 | 0 | 0 | 0 | 586 / 1183 | 0 | 157 |
| crashed | PASS | 20 | 0 | 0 | 0 | 628 / 959 | 0 | 106 |
| disks | PASS | 26 | 0 | 0 | 0 | 591 / 814 | 2998 | 127 |
| healthy | PASS | 30 | 0 | 0 | 0 | 604 / 672 | 0 | 140 |
| kill-all | PASS | 27 | 0 | 0 | 0 | 656 / 747 | 3650 | 255 |
| market-crash | PASS | 16 | 0 | 0 | 0 | 235 / 417 | 0 | 189 |
| market-early-pulse | PASS | 4 | 0 | 0 | 0 | 45 / 50 | 0 | 7 |
| market-frozen-pairs | PASS | 20 | 0 | 0 | 0 | 245 / 1804 | 0 | 200 |
| market-frozen-vendors | PASS | 128 | 0 | 0 | 0 | 202 / 1630 | 0 | 155 |
| market-healthy | PASS | 20 | 0 | 0 | 0 | 179 / 506 | 0 | 121 |
| market-vendor-faults | PASS | 16 | 0 | 0 | 0 | 189 / 646 | 0 | 145 |
| partition-bridged | PASS | 13 | 2 | 0 | 0 | 740 / 1146 | 2594 | 485 |
| partition-half | PASS | 13 | 2 | 0 | 0 | 564 / 946 | 1808 | 175 |
| partition-hour | PASS | 10 | 118 | 0 | 0 | 601 / 1055 | 3100 | 66 |
| partition-three-way | PASS | 13 | 2 | 0 | 0 | 565 / 1932 | 1549 | 155 |
| partition-two-thirds | PASS | 13 | 2 | 0 | 0 | 604 / 679 | 1518 | 192 |
| rotate-byzantine | PASS | 14 | 0 | 0 | 0 | 605 / 990 | 0 | 118 |
| rotate-halt | PASS | 16 | 4 | 0 | 0 | 570 / 627 | 3132 | 125 |
| rotate-kill-all | PASS | 25 | 3 | 0 | 0 | 571 / 724 | 22305 | 141 |
| rotate-partition | PASS | 17 | 1 | 0 | 0 | 648 / 1018 | 3320 | 200 |
| rotate-pause | PASS | 14 | 0 | 0 | 0 | 556 / 1257 | 0 | 153 |
| rotate-whole | PASS | 22 | 0 | 0 | 0 | 569 / 818 | 0 | 171 |
| storm-pause | PASS | 5 | 0 | 0 | 0 | 956 / 1226 | 0 | 79 |
| storm-pause-45 | PASS | 4 | 0 | 0 | 0 | 583 / 605 | 875 | 163 |
| storm-slow-links | PASS | 10 | 0 | 0 | 0 | 1278 / 1879 | 0 | 104 |

## Seven blind spots

A review built seven defective histories that passed. They had two roots.

| Root | Histories | Rule now |
|---|---|---|
| The checker asked whether *some* client had seen a good answer | Only a Byzantine node on time; a healthy node 11 periods late; every read of a node failing | Each healthy node is judged, and a failed read needs a fault that explains it |
| A check without input passed | No release steps; no freeze steps; no due round; a missing host | Cases are counted. An invariant without any is not shown, which fails the run |

With one clock 1.2 periods ahead no round was due, because the rule took the range of all honest clocks. Failing a run with no due round would have
hidden that only for a fault that lasts the whole run, so the rule changed too: a quorum's clocks must agree. The secrecy check summed finalize votes over views, and now takes each view alone.

Judging every node made two allowances matter.

| Allowance | Before | Problem | Now |
|---|---|---|---|
| After a pause | 3 s | With another set paused in each round, two sets counted as faulty at once, and no round was due. Half the pause still overlapped in `rotating-pauses` | A third of the pause, and at most 3 s. A test shows that the mixed benchmarks stay within budget at every instant |
| After a restart | 3 s | A node that lacks 300 rounds cannot serve the newest one yet | Plus 20 ms per round. That figure is a choice, not a measurement |

## The production benchmark

A pause shorter than half the period would bound the price age by itself, and hide a wait until the cutoff. So the mixed scenarios use 4 and 6 s periods, with pauses of 0.6 periods.
On the protocol of df30b80, `rotating-pauses` gives 1,181 / 5,541 ms (p50 / p99, loaded machine), which is the failure that the older benchmarks missed.

Virtual clusters have at most 8 sites, so `cities30` is emulated inside the processes there too. With 10 validators on separate machines that gave 442 / 483 ms.
When every member has a fault at some time, the old rule made every host audit every round, which is 1.1 MB per host for 300 rounds. Each round now has three auditors.

## Host clocks

After 90 minutes hosts were up to 140 ms apart, which added to the p99 and gave false `secrecy` violations. Fresh VMs are already 40 ms off either way.

| Option | Problem |
|---|---|
| Compare each host's pulses or decisions with its region's | It would also correct away a host that is always slow, and flatter the p99 |
| The wall time in status messages | Includes the scenario's skew, and ties the lab to one message |
| Trace every commit's arrival | 120 times the history |
| **Each round pairs the validators anew, and both trace the other's commit** | Chosen: NTP's estimate, for one event per node and round. Iterated medians discard stalls |

Vendors on other machines were my next mistake: the first run reported quotes 56 ms *after* the sample, because the price that encodes the time uses the vendors' clock. Each host now measures that too.
