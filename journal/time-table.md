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

**The hypervisors did not supply two whole cores.** A probe with 10 ms of work in each 20 ms found over 10% steal time on 27 of the first 123 machines, and 41% on the worst. `mixed` and `attack` ran on those.
Then 33 machines were added, and the 33 with the most steal were removed. The probe then gave 0.4% / 6% / 16% (median, 90%, worst), but steal moves between machines, and the table has what each run really met.
The speed of the processors differed by a factor of 2.2. Each scenario ran once, so its p99 is nearly its slowest round. A first run of `healthy` lacked two hosts that the launch script had started late: it gave 478 / 1,001 ms, and could not be checked.

**The limit** is the propagation alone, with no time for computing ([`print_limit.py`](scripts/time-table/print_limit.py)). With a closure, a round is four one-way delays: all commits, a quorum's votes, all reveals, and a quorum's votes.
That is 375 ms. Without a closure it is five delays, and 562 ms if each quorum needs the farthest region, as under faults. At 4,000 pairs, sending today's 544 kB at 100 Mbit/s adds 44 ms.

## At 002b10e6

All times are in ms from the round's due time. A phase gives when half, 90% and the last of the validators had finished it, in the median round. The price age is the lab's, and the other rows omit rounds 1 to 3.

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

Shares are of one core, are summed over threads or over both cores, and include overlapping rounds. The rest of the time is waiting for other members' messages, in the four waits above. Sending is the bytes of a period over the link's rate.
No round was skipped, and no price or bound was wrong. Single reads at a gateway took at most 89 ms (`brief`) and 115 ms (`crash`) in 99% of the cases.

## Why the last ones were last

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
