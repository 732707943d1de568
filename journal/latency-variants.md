# Latency variants

Eleven candidates for a lower price age, each built alone on commit `702604e`. Apply one there with
`git apply journal/variants/NAME.patch`. None is free of cost.

**All times are simulated.** `oracle-sim bench` models CPU time and has no TCP, so the figures compare protocol changes
only. Cells give price age as p50 / maximum in ms; the samples are too small for a p99. The default is wan5, 120 members,
400 pairs and unlimited bandwidth.

| Case | Flags of `oracle-sim bench` |
|---|---|
| Healthy, crashed, slow | `--runs 1 --rounds 4`, alone or with `--crashed 39` or `--slow 39` (1 Mbit/s) |
| Slow, marked * | `--runs 4 --rounds 3 --seed 10 --slow 39` |
| A behavior | `--runs 2 --rounds 4 --byzantine 39 --behaviors NAME`; marked *: `--runs 6 --seed 10` |
| 4,000 pairs | `--runs 1 --rounds 2 --pairs 4000 --bandwidth-mbit N` |
| 300 members | `--runs 1 --rounds 2 --members 300 --pairs 10` |

Every variant passed `oracle-sim run --seeds 2000`. That is weak evidence: the two unsafe seal variants passed too, and
first fail at seeds 4973 and 5654. Only those two ran further, to seed 15,999. No unit tests were run on the variants.

## 1. Encrypted report with the commit (`encrypted-report`)

A member broadcasts its reveal under AES-256-CTR, keyed by the salt, as a bulk message after its commit. After the seal it
sends the 32-byte salt. The sealed digest authenticates the plaintext. Fetches and retransmissions stay plaintext.

| Case | Base | Variant | kB sent per round |
|---|---|---|---|
| Healthy | 477 / 485 | 478 / 486 | 261 -> 268 |
| Healthy, 100 Mbit/s | 488 / 496 | 481 / 490 | 261 -> 268 |
| Crashed | 563 / 589 | 564 / 589 | 182 -> 187 |
| Slow* | 1,362 / 1,431 | 1,240 / 1,305 | 600 -> 828 |
| `withhold_reveal` | 796 / 804 | 796 / 804 | 345 -> 352 |
| `selective_send` | 559 / 1,095 | 559 / 1,095 | 305 -> 312 |
| 4,000 pairs, 1,000 Mbit/s | 484 / 493 | 477 / 486 | 1,985 -> 1,993 |
| 4,000 pairs, 100 Mbit/s | 606 / 617 | 481 / 490 | 1,985 -> 1,993 |

Counted members are unchanged. Costs: two message types, about 1 ms of modeled CPU (AES is not modeled), and one stored
ciphertext per peer, which the prototype does not limit in size. The simulator lets votes overtake bulk data for free; on
TCP the ciphertext can delay the seal's votes, so the gains are optimistic. Byzantine members still reveal in plaintext,
so an invalid ciphertext or key was not exercised, and the copy behaviors do not see honest broadcast reveals.

**Verdict:** not at 400 pairs. Revisit it when sending the reports takes 100 ms or more, as with 4,000 pairs at 100 Mbit/s.

## 2. A seal in fewer message delays

`seal-on-notarization` decides a seal on a view-0 notarization that seals every member. `seal-on-unanimity` decides it on
view-0 `notarize` votes of all W; it is the fast path only, without an unlock rule. The unmodified `secrecy` check rejects
any reveal before a finalization, so both patches teach it the new rule. It then fails only if another seal can be
finalized after honest members acted on the first.

| Case | Base | Notarization | Unanimity |
|---|---|---|---|
| Healthy | 477 / 485 | 393 / 394 | 426 / 437 |
| Crashed | 563 / 589 | 563 / 589 | 563 / 589 |
| Slow | 1,390 / 1,470 | 1,140 / 1,309 | 1,335 / 1,420 |
| `equivocate` | 1,184 / 1,424 | 1,184 / 1,424 | 1,184 / 1,424 |
| Failures in 16,000 seeds | | 7 | 2 |

The predicted gains were 75 and 45 ms; the measured ones are 84 and 51 ms. The predicted failure is confirmed.

- **Notarization:** seeds 4973, 7113, 9436, 10442, 12050 and 15373 violate `secrecy`. In each, the later seal has the same
  members and another hash, so some member's commit differs. Seed 10918 violates `agreement`: a round is published on
  another seal than the final one. Replay with `oracle-sim trace 4973`.
- **Unanimity:** in seed 5654 the later seal **adds a member** (bitmap `07`, then `0f`) after reports are out, because the
  inclusion rule admits supersets. Seed 15373 replaces a commit. Unanimity is therefore not final without an unlock rule.

The base commit passes seeds 4973, 5654 and 15373. Locking voters on their exact commits was not built.

**Verdict:** both rejected. They break secrecy, and gain nothing with crashed members.

## 3. Grace and timeouts

R is the quorum round trip. Healthy and crashed price ages are within 1 ms of the base for all five. The grace patches also
retune the Byzantine members' delayed entry to the new interval.

| Patch | Change | Slow | Counted, slow | `silent_leader` | Other |
|---|---|---|---|---|---|
| Base | | 1,390 / 1,470; 1,362 / 1,431* | 111; 113 to 116* | 1,169 / 1,537; 1,094 / 1,535* | `withhold_reveal` 796 / 804; `equivocate` 1,184 / 1,424; `selective_send` 559 / 1,095 |
| `grace-half` | Grace R/2 + 50 ms | 1,298 / 1,388* | 106 to 116* | 935 / 1,071* | `withhold_reveal` 718 / 728 |
| `grace-three-halves` | Grace 3R/2 + 50 ms | 1,494 / 1,554 | 113 | 1,145 / 1,526 | `withhold_reveal` 879 / 880 |
| `early-request` | Ask neighbors at grace/8, not grace/3 | 1,384 / 1,469 | 112 | 1,061 / 1,491* | `selective_send` 558 / 1,071 |
| `leaderless-view-1` | Vote for the union of the announced sets | 1,297 / 1,317* | 113 to 116* | 1,114 / 1,382* | `equivocate` 1,143 / 1,592, and 887 kB against 460 |
| `short-straggler-wait` | 3R/8 after a quorum has voted, not 3R/4 | 1,299 / 1,792* | 113 to 116* | 1,215 / 1,642 | `equivocate` 1,184 / 1,424 |

- **Shorter grace:** rejected. It is faster, but counts fewer slow members. With the Byzantine delay still tuned to
  R + 50 ms, `silent_leader` took 1,685 / 2,438, so its gain there also depends on the adversary's timing.
- **Longer grace:** rejected. It costs 80 to 100 ms when the grace interval expires.
- **Earlier request:** no gain beyond the variation between seeds.
- **Leaderless view 1:** rejected. It takes 110 to 150 ms off two maxima, but adds 170 ms and doubles the traffic under
  `equivocate`, where the same members give different seals. Restricting it to price heights is untested.
- **Shorter wait:** rejected. The maximum is worse on slow links and under `silent_leader`.

## 4. Aggregator count

| Case | `aggregators-2` | Base (3) | `aggregators-5` | `all-to-all` |
|---|---|---|---|---|
| Healthy | 477 / 486 | 477 / 485 | 477 / 485 | 467 / 474 |
| Healthy: kB, modeled CPU ms (p50) | 256, 19.4 | 261, 19.5 | 269, 19.6 | 369, 27.6 |
| Crashed | 564 / 589 | 563 / 589 | 563 / 589 | 553 / 578 |
| Slow | 1,384 / 1,470 | 1,390 / 1,470 | 1,374 / 1,429 | 923 / 936 |
| Counted, slow | 115 | 111 | 109 | 81 |
| Counted, slow* | | 113 to 116 | 109 to 114 | 81 |
| `selective_send` | 564 / 980 | 559 / 1,095 | 534 / 665 | 517 / 629 |
| `selective_send`* | | 561 / 1,082 | 548 / 683 | 524 / 624 |
| 300 members | 480 / 488 | 480 / 488 | 480 / 488 | 469 / 477 |
| 300 members: kB, modeled CPU ms (p50) | 205, 49.7 | 210, 49.7 | 220, 49.9 | 529, 70.5 |

**Verdict:** keep 3. Five is the closest to a win: 400 ms off the `selective_send` maximum for 9 kB per round, but it
counts 2 to 4 fewer of the members on 1 Mbit/s links, and the base already meets the 2,000 ms target. Two saves only 4 kB.
All-to-all saves 10 ms for 40% more CPU, exceeds 0.4 MB and 60 ms at 300 members, and is faster on slow links only while
counting none of the slow members. The cause of that exclusion was not traced.
