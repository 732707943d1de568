# Where the time goes

120 validators saturate one machine of 32 cores, so three questions need a machine for each validator:

1. Where does a round's time go at full size after the closure and the coded reveals, and why are the slowest rounds slow?
2. Do rounds still become late under attack (SC2), or while a fifth of the members catches up at 4,000 pairs (SC3)?
3. Which targets does the code meet after the changes that the first table led to, and how much of the gain remains when the old and the new build alternate on the same machines?

[Limits on machines](limits-on-machines.md) goes past these scenarios.

## Method

Each of 120 validators and 3 gateways had a virtual machine with 2 cores (AMD EPYC) and 100 Mbit/s, in five regions with the round trips of `wan5`. TCP used BBR, and the MTU was 60,000.
`mixed` and `attack` had 1% packet loss. The simulated vendors, a verifying client, the sampler and a user-space network tunnel shared each validator's cores. All clocks were set from one machine.
[The scenarios and scripts](scripts/time-table) repeat the table, and [`results/`](scripts/time-table/results) has the output.

```sh
run-host.sh oracle-lab SCENARIO data out --hosts HOST0,HOST1,... --host-index I --genesis-time T    # on each host
oracle-lab check HOST0/out HOST1/out ... --out result                                               # with the outputs on one machine
print_table.py HOST0/out HOST1/out ...
```

**The hypervisors did not supply two whole cores.** For the table at 002b10e6, a probe with 10 ms of work in each 20 ms found over 10% steal time on 27 of the first 123 machines, and 41% on the worst. `mixed` and `attack` ran on those.
Then 33 machines were added, and the 33 with the most steal were removed. The probe then gave 0.4% / 6% / 16% (median, 90%, worst), but steal moves between machines, and the table has what each run really met.
The speed of the processors differed by a factor of 2.2. Each column is one run, so its p99 is nearly its slowest round. A first run of `healthy` lacked two hosts that the launch script had started late: it gave 478 / 1,001 ms, and could not be checked.

**The limit** is the propagation alone, with no time for computing ([`print_limit.py`](scripts/time-table/print_limit.py)). With a closure, a round is four one-way delays: all commits, a quorum's votes, all reveals, and a quorum's votes.
That is 375 ms. Without a closure it is five delays, and 562 ms if each quorum needs the farthest region, as under faults. At 4,000 pairs, sending today's 544 kB at 100 Mbit/s adds 44 ms.

## At daa9d085

This is the current table. It ran on a fourth set of machines, whose probe gave 0.3% / 3% / 19% steal (median, 90%, worst) and processor speeds that differed by a factor of 2.6. No machine was excluded, replaced or moved, and no run was discarded.
**These machines had about a third of the steal of the earlier ones,** so only [the alternating runs](#old-against-new-on-the-same-machines) show what the code gained.

All times are in ms from the round's due time. A phase gives when half, 90% and the last of the validators had finished it, in the median round. The price age is the lab's, and covers the healthy nodes. The other rows omit rounds 1 to 3, and include Byzantine members and slow links.

| | `brief`: 30 s | `healthy`: 1 s | `crash`: 1 s | `fast`: 250 ms | `mixed`: 1 s | `wide`: 4,000 pairs | `catch-up`: 4,000 pairs | `attack`: 1 s |
|---|---|---|---|---|---|---|---|---|
| Rounds | 7 | 100 | 80 | 200 | 100 | 70 | 85 | 100 |
| **Price age p50 / p99** | 446 / 493 | 453 / 507 | 470 / 628 | 709 / 1,162 | 1,262 / 1,766 | 498 / 1,163 | 502 / 1,334 | 1,986 / 2,388 |
| Target for the p99 | 650: met | 650: met | 920: met | 920: **missed** | 1,400: **missed** | 1,100: **missed** | None | 2,500: **met in one of three runs** ¹ |
| Limit; p99 over it | 375; 1.3x | 375; 1.4x | 375; 1.7x | 375; 3.1x | 562; 3.1x | 419; 2.8x | 419; 3.2x | 562; 4.2x |
| Commit sent | 4 / 8 / 21 | 3 / 4 / 13 | 4 / 9 / 28 | 4 / 12 / 99 | 3 / 8 / 68 | 1 / 2 / 5 | 1 / 2 / 6 | 2 / 5 / 28 |
| Commits frozen | 126 / 140 / 146 | 123 / 132 / 140 | 129 / 150 / 163 | 207 / 257 / 324 | 376 / 452 / 598 | 119 / 127 / 141 | 119 / 129 / 143 | 339 / 369 / 478 |
| Reveal sent | 226 / 239 / 250 | 224 / 235 / 254 | 239 / 259 / 269 | 326 / 364 / 456 | 809 / 830 / 846 | 239 / 250 / 270 | 238 / 258 / 269 | 1,078 / 1,120 / 1,137 |
| Reveals frozen | 359 / 379 / 382 | 357 / 375 / 386 | 376 / 394 / 418 | 588 / 617 / 688 | 1,035 / 1,125 / 1,197 | 394 / 413 / 468 | 389 / 407 / 447 | 1,393 / 1,446 / 1,574 |
| Price decided | 441 / 466 / 468 | 446 / 461 / 473 | 462 / 484 / 495 | 698 / 724 / 807 | 1,294 / 1,429 / 1,619 | 487 / 510 / 534 | 489 / 514 / 525 | 1,971 / 2,007 / 2,039 |
| Client verified | 447 / 471 / 490 | 452 / 467 / 496 | 468 / 490 / 523 | 707 / 733 / 858 | 1,300 / 1,436 / 1,631 | 496 / 518 / 591 | 495 / 521 / 574 | 1,992 / 2,243 / 2,428 |
| **Up to the 90%:** computing | 14% | 12% | 17% | 31% | 17% | 20% | 19% | 24% |
| Threads waiting for a core | 14% | 10% | 28% | 51% | 18% | 12% | 12% | 29% |
| Steal | 8% | 11% | 5% | 11% | 11% | 7% | 8% | 10% |
| The whole machine computing | 50% | 38% | 85% | 93% | 52% | 44% | 44% | 73% |
| Disk busy | 1% | 2% | 1% | 5% | 2% | 2% | 2% | 2% |
| Sending, ms per period | 16 | 17 | 22 | 19 | 27 | 39 | 39 | 47 |
| Median wait for commits; seal votes | 121; 100 | 120; 101 | 125; 107 | 204; 115 | 374; 438 | 117; 122 | 118; 119 | 337; 788 |
| Median wait for reveals; price votes | 139; 85 | 133; 87 | 132; 88 | 213; 102 | 310; 289 | 149; 93 | 146; 95 | 314; 631 |
| Rounds with a failed view | 0% | 0% | 0% | 10% | 98% | 0% | 0% | 98% |
| CPU per round and validator | 822.2 | 77.6 | 133.8 | 74.8 | 142.1 | 204.6 | 192.9 | 200.4 |
| Steal of the median; worst machine | 3%; 38% | 4%; 60% | 2%; 45% | 4%; 107% | 4%; 104% | 3%; 62% | 3%; 50% | 6%; 60% |
| Skipped; late rounds | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| `oracle-lab check` | Passed | Passed | Passed | Passed | Passed | Passed | Passed | Passed |

¹ This is the first run. The others had a p99 of 2,631 and 2,501 ms.

Shares are of one core, are summed over threads or over both cores, and include overlapping rounds. The rest of the time is waiting for other members' messages, in the four waits above. Sending is the bytes of a period over the link's rate.
Single reads at a gateway took at most 87 ms, in `brief` and in `crash`, in 99% of the cases. During the fall of `crash`, every result had bounds and none was firm, because the spreads were 150 bps.

**No run had a fork, a crash, a skipped or late round, or a round without any price.** These results were wrong or missing:

- **One firm price of `wide` was 59 bps off,** in round 56 of the first run (genesis time 1799592133), among 840,000 results of three runs. The old build had two, of 51 and 50 bps. Their bounds were right. They resemble [KN7](bugs/KN7-firm-reports-over-50-bps.md), but were not traced, and the lab passes such runs.
- Under attack, 4 of 120,000 results had neither a price nor bounds: one pair in round 57 of the first run, and one each in rounds 14, 23 and 67 of the second. The old build had 1 of 120,000. Every honest member was counted in those rounds. They were not traced.

### Why the last ones were last

- **In `healthy` and `crash`, the tail is steal, and it is short.** No seal or price height waited out a grace interval or failed a view. Where the last client of `healthy` trailed the median one by 50 ms or more, in 36 of 97 rounds, its machine's steal explained that.
- In `brief`, no last commit or reveal trailed the median one by 50 ms. Its phases rest on only four rounds.
- **In `catch-up`, two rounds pay for the returning members.** Round 47 waited 805 ms for the reveals, and took 1,350 ms. In round 49, a returning member served its client after 4.0 s, of which it computed for 1.0 s. All 24 counted again in time.
- The next section has the other scenarios.

### What stands in the way of the missed targets

| Scenario | p99; target | Measurement |
|---|---|---|
| `fast` | 1,162; 920 | **The round waits for saturated machines.** A machine computes for 93% of a core, of which the validator takes 31%, and the five worst lost 66 to 107% of a core to steal. In all 19 slowest rounds, steal explains the last commit and the last reveal. Those rounds wait 347 and 306 ms for them, which is the grace interval, against 204 and 213 in the median round. The best rounds take 464 to 490 ms. A shorter wait would leave out timely reports; dedicated cores were not measured |
| `mixed` | 1,766; 1,400 | **The median round already takes 1,262 ms, and waits for 684 of them in two grace intervals.** The last commit came from a member with an injected fault in 96 of 97 rounds, and under 1% of the freezes of commits were complete. So the seal votes take 438 ms instead of 101, and the price votes 289 instead of 87. Late entries split the freezes: 55 seals and 70 price heights fail a view. The three slowest rounds each fail a second one, which adds 360 to 690 ms. A member that resumes within the grace interval must count, so that wait cannot be dropped |
| `wide` | 1,163 to 1,282; 1,100 | **The p99 is round 1.** A member sends 2.3 to 2.6 MB in it, against 0.48 MB in each later round, because the first reveal on a connection has no predecessor to be coded against ([CO832](wide-rounds.md#what-remains)). In the first two runs, those reveals took 725 and 644 ms instead of 149. With 70 rounds, one round is more than 1% of the samples. From round 4 on, the p99 is 702 to 824 ms |
| `attack` | 2,388 to 2,631; 2,500 | **Most heights fail two views before a leader can decide:** 78 to 82 of 97 seals, and 64 to 69 price heights. None fails a third. The votes then take 1,390 to 1,420 ms, on top of 650 to 680 ms in two grace intervals. In the worst run, the slowest tenth waited 801 ms for commits instead of about 340. That matches [the longer wait after a loss](time-budget.md), which its unpriced pair in round 14 would have started |

### Old against new on the same machines

The builds alternated within each scenario, in the order of the rows, and other scenarios ran in between. Every run passed `oracle-lab check` of daa9d085. The seeds are those of the scenario files, which the changes were developed against.

| Run | Build | Price age p50 / p99 | p99 from round 4 | CPU per round, ms | Sent per round, kB | Steal of the median; worst machine | Wrong prices | Wrong bounds | Results without a firm price |
|---|---|---|--:|--:|--:|---|---|--:|--:|
| `attack` 1 | 002b10e6 | 2,144 / 3,099 |  | 212 | 973 | 7%; 83% | 0 | 0 | 0 |
| `attack` 1 | daa9d085 | 1,986 / 2,388 |  | 200 | 778 | 6%; 60% | 0 | 0 | 1 |
| `attack` 2 | 002b10e6 | 2,142 / 2,999 |  | 212 | 1,006 | 5%; 91% | 0 | 0 | 1 |
| `attack` 2 | daa9d085 | 2,169 / 2,631 |  | 202 | 779 | 5%; 111% | 0 | 0 | 3 |
| `attack` 3 | 002b10e6 | 2,098 / 2,894 |  | 210 | 927 | 5%; 83% | 0 | 0 | 0 |
| `attack` 3 | daa9d085 | 1,980 / 2,501 |  | 205 | 765 | 6%; 77% | 0 | 0 | 0 |
| `wide` 1 | 002b10e6 | 576 / 1,223 | 779 | 215 | 498 | 4%; 73% | 1 (51 bps) | 0 | 0.85% |
| `wide` 1 | daa9d085 | 498 / 1,163 | 718 | 205 | 487 | 3%; 62% | 1 (59 bps) | 0 | 0.67% |
| `wide` 2 | 002b10e6 | 572 / 1,185 | 979 | 207 | 499 | 3%; 64% | 1 (50 bps) | 0 | 0.79% |
| `wide` 2 | daa9d085 | 489 / 1,282 | 702 | 197 | 498 | 3%; 51% | 0 | 0 | 0.77% |
| `wide` 3 | 002b10e6 | 579 / 1,143 | 1,005 | 208 | 514 | 3%; 54% | 0 | 0 | 0.69% |
| `wide` 3 | daa9d085 | 516 / 1,200 | 824 | 195 | 496 | 2%; 82% | 0 | 0 | 0.73% |

- **`attack`:** every new p99 is below every old one, and the median of the three fell by 17%, from 2,999 to 2,501 ms. The p50 fell by 7%, but one new run was slower there than all old ones. The bytes fell by a fifth, and the CPU by 4%.
- **`wide`:** every new p50 is below every old one, and the median of the three fell by 14%, from 576 to 498 ms. The commit leaves after 1 ms instead of 26, and the wait for the others' commits is about 35 ms shorter. **The p99 did not improve** (1,185 ms before, and 1,200 after), because round 1 is unchanged. From round 4 on it fell from 979 to 718 ms, but those ranges overlap.
- The old build is itself faster here than in its own table below: 576 against 691 ms in the median of `wide`, and 2,142 against 2,290 under attack. The other scenarios did not alternate, so their gain over that table is partly or wholly the machines'.

## At 002b10e6

This was the first table, and its rows are those of the current one.

| | `brief`: 30 s | `healthy`: 1 s | `crash`: 1 s | `fast`: 250 ms | `mixed`: 1 s | `wide`: 4,000 pairs | `catch-up`: 4,000 pairs | `attack`: 1 s |
|---|---|---|---|---|---|---|---|---|
| Rounds | 7 | 100 | 80 | 200 | 100 | 70 | 85 | 100 |
| **Price age p50 / p99** | 507 / 708 | 476 / 719 | 555 / 1,579 | 1,261 / 2,266 | 1,417 / 2,316 | 691 / 1,733 ¹ | 673 / 1,401 | 2,290 / 3,061 |
| The same at b6434fc0 | 668 / 859 | 621 / 904 | 957 / 1,511 | 1,533 / 2,289 | 1,533 / 2,666 | 1,822 / 2,755 | p99 6,800 ² | 3,386 / 6,559 |
| Target for the p99 | 650 | 650 | 920 | 920 | 1,400 | 1,100 | None | 2,500 |
| Limit; p99 over it | 375; 1.9x | 375; 1.9x | 375; 4.2x | 375; 6.0x | 562; 4.1x | 419; 4.1x | 419; 3.3x | 562; 5.4x |
| Commit sent | 7 / 24 / 63 | 3 / 5 / 22 | 8 / 23 / 98 | 10 / 33 / 329 | 4 / 18 / 92 | 30 / 48 / 151 | 33 / 52 / 130 | 3 / 9 / 93 |
| Commits frozen | 171 / 214 / 313 | 129 / 147 / 163 | 183 / 218 / 236 | 311 / 372 / 546 | 387 / 468 / 610 | 242 / 281 / 291 | 219 / 255 / 281 | 348 / 377 / 531 |
| Reveal sent | 280 / 304 / 385 | 231 / 250 / 278 | 303 / 330 / 359 | 564 / 591 / 802 | 794 / 831 / 857 | 366 / 394 / 418 | 350 / 377 / 397 | 1,128 / 1,166 / 1,262 |
| Reveals frozen | 500 / 520 / 557 | 375 / 403 / 424 | 455 / 472 / 540 | 1,029 / 1,060 / 1,348 | 1,090 / 1,153 / 1,256 | 576 / 602 / 718 | 537 / 583 / 716 | 1,467 / 1,599 / 1,828 |
| Price decided | 584 / 615 / 673 | 465 / 491 / 508 | 544 / 561 / 629 | 1,244 / 1,272 / 1,728 | 1,421 / 1,574 / 1,689 | 675 / 696 / 808 | 654 / 675 / 788 | 2,281 / 2,309 / 2,354 |
| Client verified | 590 / 622 / 700 | 471 / 497 / 550 | 554 / 580 / 705 | 1,255 / 1,291 / 1,866 | 1,429 / 1,602 / 1,747 | 687 / 719 / 884 | 663 / 687 / 853 | 2,309 / 2,559 / 2,744 |
| **Up to the 90%:** computing | 14% | 12% | 19% | 38% | 20% | 26% | 25% | 27% |
| Threads waiting for a core | 17% | 11% | 42% | 76% | 26% | 22% | 20% | 37% |
| Steal | 21% | 18% | 16% | 25% | 29% | 18% | 17% | 24% |
| The whole machine computing | 44% | 37% | 96% | 106% | 55% | 57% | 55% | 73% |
| Disk busy | 2% | 2% | 2% | 7% | 3% | 2% | 2% | 2% |
| Sending, ms per period | 16 | 18 | 22 | 24 | 29 | 44 | 43 | 55 |
| Median wait for commits; seal votes | 164; 103 | 126; 103 | 174; 118 | 300; 237 | 383; 410 | 211; 127 | 184; 130 | 345; 810 |
| Median wait for reveals; price votes | 220; 95 | 141; 88 | 161; 95 | 418; 141 | 311; 338 | 197; 95 | 183; 100 | 327; 817 |
| Rounds with a failed view | 0 | 0 | 12% | 45% | 96% | 1% | 12% | 100% |
| CPU per round and validator | 893 | 87 | 158 | 93 | 169 | 228 | 231 | 231 |
| Steal of the median; worst machine | 11%; 63% | 12%; 68% | 7%; 112% | 17%; 121% | 19%; 120% | 9%; 99% | 10%; 101% | 15%; 124% |
| `oracle-lab check` | Passed | Passed | Passed | Passed | Passed | Passed | **Failed** | Passed |

¹ That is round 1, whose reveals take 770 ms. From round 4 on it is 685 / 1,187. ² In a run with further faults.

No round was skipped, and no price or bound was wrong. Single reads at a gateway took at most 89 ms (`brief`) and 115 ms (`crash`) in 99% of the cases.

### Why the last ones were last at 002b10e6

`print_table.py` finds the member whose entry left last, and reads its machine's counters for the time by which it trailed the median member.

1. **Without faults, the tail is a stalled machine.** In each of the 9 slowest rounds of `healthy`, the last reveal came from a machine whose steal covered its delay. So did the last client in 81 of 97 rounds. The best rounds take 440 ms.
2. **The protocol multiplies a stall that ends near the grace interval's end.** An entry that is 170 to 260 ms late splits the freezes. That costs the closure or a view: 350 to 550 ms in the first run of `healthy`, and up to 1,100 in `crash`.
3. **Under faults, machines wait.** In `mixed`, each round waits out both grace intervals, and has no closure. Its slowest tenth differs only by a second failed view. In `attack`, 88 of 97 seals and 72 price heights fail exactly the two views that have no leader, and none fails a third.
   The backlog of SC2 did not occur, but a price height takes 1,145 ms from its reveals, so there is little margin. Five results of 40,000 had no price.
4. **At 250 ms, price heights queue.** One with two failed views adds 700 to 900 ms, which drains by 135 ms per round. Only 16% of the freezes of commits are complete, because the five machines with the most steal are 300 to 700 ms late in every round, and are still awaited.
   The validator uses 38% of a core, and the tunnel, the kernel and the vendors use 68%.
5. **At 4,000 pairs the link is no longer the bottleneck** (SC4). The tail is CPU: steal stretches the 100 to 180 ms around the sample past the grace interval.
6. **A catch-up no longer makes the others late** (SC3), although they wait up to 1,400 ms for the returning members. It fetched only 7 rounds a second, on 37% of a core and an idle link. So one member counted only 8 s after its start (`recovery`), and one on a machine with over 100% steal served two rounds late (`deadline`).

The lab's tracer sees the entries of a whole window (SC5).

## After the first changes

A second set of machines ran these, with none replaced. Its probe gave 1.3% / 14% / 30% steal. The binaries of 611306d9 and bbafdba7 also had the fix of CO800.

### At 611306d9

| | `crash` | `fast` | `mixed` | `wide` | `catch-up` | `attack` |
|---|---|---|---|---|---|---|
| **Price age p50 / p99** | 807 / 1,420 | 1,535 / 3,493 | 1,378 / 2,320 | 919 / 1,397 | 920 / 1,699 | 2,093 / 2,856 |
| Commit sent | 6 / 18 / 137 | 13 / 49 / 384 | 3 / 13 / 92 | 1 / 3 / 263 | 1 / 3 / 207 | 3 / 8 / 66 |
| Commits frozen | 318 / 325 / 419 | 373 / 428 / 635 | 383 / 462 / 590 | 351 / 374 / 419 | 331 / 382 / 436 | 346 / 372 / 451 |
| Reveal sent | 438 / 451 / 617 | 601 / 635 / 909 | 789 / 829 / 855 | 538 / 558 / 621 | 558 / 572 / 627 | 1,093 / 1,115 / 1,170 |
| Reveals frozen | 686 / 717 / 847 | 914 / 964 / 1,300 | 1,082 / 1,138 / 1,214 | 804 / 840 / 1,060 | 788 / 837 / 970 | 1,406 / 1,469 / 1,586 |
| Price decided | 799 / 822 / 1,032 | 1,513 / 1,541 / 1,774 | 1,392 / 1,554 / 1,715 | 901 / 923 / 1,287 | 901 / 931 / 1,033 | 2,078 / 2,104 / 2,178 |
| Client verified | 810 / 850 / 1,069 | 1,530 / 1,573 / 2,517 | 1,400 / 1,570 / 1,732 | 913 / 941 / 1,389 | 912 / 947 / 1,222 | 2,093 / 2,363 / 2,506 |
| **Up to the 90%:** computing | 20% | 45% | 20% | 25% | 24% | 26% |
| Threads waiting for a core | 47% | 103% | 25% | 24% | 24% | 35% |
| Steal | 19% | 25% | 24% | 19% | 21% | 21% |
| The whole machine computing | 100% | 123% | 57% | 56% | 56% | 75% |
| Disk busy | 2% | 10% | 3% | 2% | 2% | 2% |
| Sending, ms per period | 24 | 32 | 29 | 43 | 43 | 53 |
| Median wait for commits; seal votes | 312; 179 | 357; 224 | 379; 409 | 349; 201 | 329; 197 | 343; 749 |
| Median wait for reveals; price votes | 186; 99 | 306; 564 | 309; 313 | 254; 106 | 259; 103 | 320; 697 |
| Rounds with a failed view | 14% | 90% | 97% | 10% | 7% | 100% |
| CPU per round and validator | 181.2 | 109.9 | 161.3 | 233.3 | 230.4 | 222.4 |
| Steal of the median; worst machine | 12%; 102% | 18%; 108% | 18%; 115% | 10%; 101% | 14%; 91% | 13%; 104% |
| Skipped; late rounds | 0; 11 | 0; 149 | 0; 0 | 0; 0 | 0; 10 | 0; 0 |
| `oracle-lab check` | **Failed** | **Failed** | Passed | Passed | **Failed** | Passed |

- **One machine was overloaded without much steal.** Its validator committed last in half of the rounds of `crash`, `wide` and `catch-up`, and was awaited each time, so nearly half of the freezes of commits waited out the grace interval. It alone served the late rounds of `crash` and `catch-up`.
  Those three columns therefore do not compare with the first table. The later runs gave that machine to a gateway.
- **`fast` had regressed.** 151 of 197 price heights took a leader, against 9 before, because they failed their views ahead of their parent. A backlog then drained by 45 ms per round, and two slow validators fell up to 17 s behind. Two seals omitted the commit of one of them (KP14). 93183fb3 fixed the regression.
- The members that returned in `catch-up` now counted in time.
- **`wide` had 3 firm prices that were 50 to 71 bps off,** one of them with wrong bounds, among 280,000 results. The true prices had jumped after the final poll ([KN7](bugs/KN7-firm-reports-over-50-bps.md)).

### At 8183c44e

`healthy` and `wide` ran on a third set of machines, with an MTU of 1,500 and a probe of 1.4% / 13% / 30%.

| | `healthy` | `fast` | `mixed` | `wide` |
|---|---|---|---|---|
| **Price age p50 / p99** | 467 / 596 | 1,089 / 1,559 | 1,306 / 1,980 | 585 / 1,375 |
| Commit sent | 3 / 5 / 14 | 5 / 30 / 267 | 3 / 19 / 90 | 1 / 3 / 8 |
| Commits frozen | 125 / 134 / 143 | 356 / 385 / 534 | 385 / 462 / 605 | 123 / 134 / 163 |
| Reveal sent | 227 / 239 / 263 | 558 / 576 / 755 | 826 / 850 / 868 | 239 / 256 / 278 |
| Reveals frozen | 366 / 388 / 402 | 879 / 914 / 1,118 | 1,047 / 1,150 / 1,212 | 452 / 509 / 602 |
| Price decided | 459 / 481 / 494 | 1,074 / 1,100 / 1,353 | 1,312 / 1,485 / 1,661 | 564 / 584 / 625 |
| Client verified | 465 / 486 / 520 | 1,084 / 1,120 / 1,451 | 1,326 / 1,525 / 1,678 | 579 / 601 / 695 |
| **Up to the 90%:** computing | 13% | 38% | 19% | 21% |
| Threads waiting for a core | 12% | 75% | 24% | 20% |
| Steal | 20% | 23% | 23% | 19% |
| The whole machine computing | 41% | 106% | 55% | 54% |
| Disk busy | 2% | 7% | 3% | 2% |
| Sending, ms per period | 17 | 23 | 27 | 39 |
| Median wait for commits; seal votes | 121; 103 | 351; 200 | 381; 441 | 121; 116 |
| Median wait for reveals; price votes | 139; 89 | 316; 179 | 309; 304 | 205; 105 |
| Rounds with a failed view | 0% | 33% | 99% | 0% |
| CPU per round and validator | 86.6 | 93.1 | 159.3 | 223.3 |
| Steal of the median; worst machine | 12%; 79% | 16%; 122% | 13%; 109% | 11%; 77% |
| Skipped; late rounds | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| `oracle-lab check` | Passed | Passed | Passed | Passed |

`healthy` met its target, at 1.6 times the limit, but its worst machines also stalled less than in the first table. `wide` took 582 / 925 ms from round 4 on. It had one firm price that was 91 bps off, with wrong bounds; that one was not traced.
Only one price height of `mixed` failed two views, against 8 or 9 before. `fast` and `mixed` still miss their targets: nearly every round of theirs waits out the grace interval for commits.
