# The final recorded check at full size

## Question

Does the final code keep its promises with 120 validators and 400 pairs, at periods of 30 s and 1 s, under crashes, pauses, partitions, power losses and a Byzantine third?
One machine cannot answer that: 120 validators saturate its cores at 1 s, it has one clock, and a killed process keeps its page cache.

## Answer

A model ran the check on commit `94e7f363`, with seed 1267.

- **No record had a fork, two values for a round, a lost served round, a wrong price or a panic.**
- Every machine lost power twice. Afterwards, all 165 nodes of each network served every round that a client had received, unchanged.
- At 30 s, every row held except those for the share of priced pairs.
- **At 1 s, 11 due rounds were late or not published.** Five followed a crash of all nodes beside Byzantine members (KN20). Six are the remaining cost of [CO1260](bugs/CO1260-repaired-members-stay-excluded.md), which the first run of this check found.
- In a later attack of 33.0%, when no node still excluded a repaired member, all 71 rounds of 1 s met their deadline.

## Method

`oracle-check` ran [as its manual describes](../docs/internals/check.md), with [this schedule](scripts/final-recorded-check/schedule.toml) of 835 s. [`results/`](scripts/final-recorded-check/results) has the output of both runs.

```sh
oracle-check generate deployment $HOSTS --periods 30s,1s --seed 1267 --schedule journal/scripts/final-recorded-check/schedule.toml
```

The 120 validators, 40 standbys and 5 gateways each had a virtual machine with 2 cores, in five regions with the round trips of `wan5`, and an MTU of 60,000.
Both networks, the simulated vendors and a user-space network tunnel shared those cores. The hypervisors did not always supply whole cores, and steal time was not recorded.
Three further machines ran the clients: streams and reads of every node, SDK reads beside a lying endpoint, `oracle watch`, and the example liquidator with 2,000,000 accounts. No fault hit those machines.

| Kind | Faults |
|---|---|
| Power | A loss on 32% of the weight. Two losses on all 165 machines, 30 s apart, which dropped the unsynced writes |
| Network | A partition of 29%, a partition without a quorum for 57 s, and 1% packet loss for 152 s |
| Byzantine members | 25% that withheld certificates. 20%, 33.0% and again 33.0% with all 20 behaviors. An outsider, and a duplicated key |
| Processes | Pauses of 32% and 50% for 12 s, shorter pauses in every third round, a rolling restart, and five crashes within a round of members that the quorum needed |
| Committee | 40 members rotated out beside Byzantine ones. At 1 s, every validator crashed just before and just after the handover |
| Disks | Full, wiped and corrupted disks. A [rollback](scripts/final-recorded-check/roll_back_disks.py) of 70% of the weight by 26 s |
| Clocks | 25% were 15 s ahead while 25% were 15 s behind. At the end, all validators stepped forward by 15 s |
| Vendors | A depeg beside a frozen vendor, a wrong vendor, a fall of 5%, a freeze of 3 of 10 vendors, and an outage of all |

A second recorder sent 131,796 requests, mostly for history, to random nodes, and ran 2,476 commands that read history. It and its checker come from an earlier test by a model, share no code with `oracle-check`, and are not in this repository.
That checker follows ten pairs and every third connection of the compact stream. It verifies no signature, and omits the answers of nodes while they are Byzantine.

## Results

The networks published 26 of 28 and 665 of 853 scheduled rounds. Apart from the violations below, the missing rounds were not [due](../docs/internals/check.md#healthy-nodes-and-due-rounds).
One of them is round 12 of 30 s: it was still undecided under attack after 8 s, when wiped disks exceeded the budget.

| Row of `oracle-check` | Promise | Checks, 30 s | Violations | Checks, 1 s | Violations |
|---|---|--:|--:|--:|--:|
| `certificate` | A served round has a quorum's certificate | 676,615 | 0 | 921,994 | 0 |
| `agreement` | A round has one value at every node | 680,448 | 0 | 930,602 | 0 |
| `order` | Rounds form one chain, and appear in order | 670,850 | 0 | 907,645 | 0 |
| `history` | Each header commits to all earlier rounds | 2,005 | 0 | 52,993 | 0 |
| `eligibility` | Only a member's committed report counts | 26 | 0 | 666 | 0 |
| `median` | The results follow from the reveals | 26 | 0 | 666 | 0 |
| `validity` | An estimate lies within the honest reports | 9,515 | 0 | 245,537 | 0 |
| `no-guess` | Without a quorum of reports there is no estimate | 885 | 0 | 20,863 | 0 |
| `abstention` | No member reports without two live vendors | 119 | 0 | 1,786 | 0 |
| `durability` | Every node ends with every served round | 191 | 0 | 824 | 0 |
| `recovery` | A node denies no round that it has served | 623,735 | 0 | 647,167 | 0 |
| `deadline` | A due round is served within its deadline | 1,319 | 0 | 58,408 | **11** |
| `availability` | A healthy node answers reads | 646,249 | 0 | 664,903 | 0 |
| `inclusion` | A pair that a healthy quorum reports has an estimate | 7,200 | 0 | 234,912 | **7** |
| `counting` | A timely member counts | 3,047 | 0 | 119,319 | **5** |
| `coverage`, `warm-up`, `cold-start` | 99.9% of the results have a price at 100 bps | 545 | **177** | 2,585 | **892** |
| `halt` | Nothing is published without a quorum | 3 | 0 | 89 | 0 |
| `last-value` | The last round stays readable in a halt | 62,693 | 0 | 64,520 | 0 |
| `staleness` | An old value is marked stale | 6,865 | 0 | 36,944 | 0 |
| `freshness` | A fresh value is not | 485,833 | 0 | 535,265 | **3** |
| `timestamp` | A price looks no newer than its samples | 25 | 0 | 641 | 0 |
| `accuracy` | A firm price is within 50 bps of the market | 8,421 | 0 | 215,404 | 0 |
| `bounds` | So are the bounds | 9,481 | 0 | 245,030 | 0 |
| `rotation` | The approved committee takes over, and its new members count | 85 | 0 | 43 | **1** |
| `evidence` | Evidence names only faulty members | 2,870 | 0 | 6,640 | 0 |
| `consumers` | A subscription delivers each round once, and the liquidator uses only fresh rounds | 162 | 0 | 3,956 | **3** |
| `sdk` | The SDK returns only certified prices, and never an older round | 738,854 | 0 | 746,639 | 0 |
| `isolation` | A lying endpoint stops no read | 73,248 | 0 | 105,136 | 0 |
| `sampling` | Healthy members sample together | 18 | 0 | 615 | 0 |
| `clock-step` | Rounds follow a step of a quorum's clocks | 2 | 0 | 0 | not shown |
| `secrecy` | No log or metric holds a report | 5,320 | 0 | 137,542 | 0 |
| `memory` | Memory stays within the limits | 165 | 0 | 165 | 0 |
| `exit` | A node exits only on a signal or a full disk | 584 | 0 | 584 | 0 |
| `lock`, `bundle` | A home has one process, and an export verifies unless it is altered | 82 | 0 | 82 | 0 |
| `limits`, `connection-limit`, `rate-limit`, `slow-subscriber` | The API enforces its limits | 217 | 0 | 217 | 0 |
| `foreign-network`, `retired-keys` | Foreign and retired keys get nothing accepted | 73 | 0 | 73 | 0 |
| `injection` | Each fault took effect | 35 | 0 | 46 | 0 |

| Promise of the second checker | Checks, 30 s | Violations | Checks, 1 s | Violations |
|---|--:|--:|--:|--:|
| One header and one value per round, with valid hashes and Merkle paths | 103,029 | 0 | 226,260 | 0 |
| No regression, and a served round stays in the chain | 22,331 | 0 | 21,496 | 0 |
| Numbered rounds, ranges, pair lists and cache headers | 24,535 | 0 | 22,502 | 0 |
| Errors have their documented code, and `skipped` and `unknown` are true | 12,993 | 0 | 10,641 | 0 |
| An uncertified base shows no price | 27,271 | 0 | 26,425 | 0 |
| An old round is stale | 16,235 | 0 | 17,089 | 0 |
| `time_ms` and `after_ms` select the right round | 9,785 | 0 | 9,519 | 0 |
| `last_priced` gives the newest firm price | 5,198 | 0 | 5,255 | 0 |
| An average is right, and never changes | 4,115 | 0 | 4,519 | 0 |
| Candles | 19,021 | 0 | 26,767 | 0 |
| Series | 5,473 | 0 | 5,188 | 0 |
| Cross rates | 1,764 | 0 | 1,644 | 0 |
| A stream resumes on any gateway, and omits no served round | 52 | 0 | 1,255 | 0 |
| Binary and compact rounds equal the JSON ones | 121 | 0 | 314 | 0 |
| History proofs, and lists of handovers and restarts | 2,879 | 0 | 3,075 | 0 |
| A departed member is `retired`, and no node has a fork alarm | 581 | 0 | 573 | 0 |
| `oracle price`, `watch`, `history`, `average` and `candles` print certified values | 3,812 | 0 | 4,546 | 0 |
| No command raises a false alarm | 3,355 | 0 | 3,471 | 0 |
| `oracle audit` and `export` | 363 | 0 | 405 | **1** |

The largest error of a firm price was 29.5 bps at 30 s, and 46.1 bps at 1 s. The checker rejected all 45,406 forged answers of Byzantine nodes.

### Why each violation happened

All but the first row concern the period of 1 s, where a round's number is its time in seconds.

| Row | Violations | Cause |
|---|--:|---|
| `coverage`, `warm-up`, `cold-start` | 177 and 892 | These rows are stricter than [the guarantees](../docs/guarantees.md#missing-prices), and the built-in schedules fail them too. 6.8% and 8.5% of the results in due rounds had no price at 100 bps. Quiet books beside faulty vendors and after restarts have that effect (SO280, OP301). The single results were not traced |
| `deadline` | 5 | **Rounds 245 to 247, 259 and 260 were not published.** Each crash of all validators beside Byzantine members cost 11 s, and the check allows 5 s. That is KN20 |
| `deadline` | 6 | **Rounds 315 to 317 took 6.0 to 7.1 s, and 318 to 320 were skipped.** Members of 33.0% began an attack, and the quorum needed 10% that had been Byzantine until 10 s before. The others count those again only after 16 failed views (CO1260). Rounds 321 to 365 were on time |
| `inclusion` | 6 | A pair had no estimate in rounds 248, 497, 524, 555, 563 and 601. Each is among the first three rounds after a restart, and did not count every healthy member. That fits OP301; the reveals were not traced |
| `inclusion` | 1 | Round 743 had no estimate for a pair. Beside a Byzantine third, that pair needed a member of 0.2% whose reveal left 428 ms after the median one (KP7) |
| `counting` | 5 | Rounds 248 and 261, the first after those two crashes, did not seal the commits of three and two members. Those of round 261 became active only with that round. The check counts a member as healthy 5 s after its start. No trace shows why the commits were omitted |
| `freshness` | 3 | Three validators marked a value of 4 s as stale, in the 40 ms before they became active after the second of those crashes. The check allows 5 s for a start, and theirs took 10 s (KN20) |
| `rotation` | 1 | **An error of the check.** Round 248 handed over, and all 160 validators logged the change. The new committee's first round, 249, is a base without a certificate, and the row looks only at certified rounds |
| `consumers` | 3 | **The known false alarm,** for that same base. No client had been served round 249, and each `oracle watch` rightly omitted it |
| `oracle audit` | 1 | The command was given endpoints, which were still catching up after the first of those crashes. It refused, and said so |

### Power loss

| Period | Served before the first, and the second loss | The newest was first served | Nodes with all of them at the end | A current round after the machines' return |
|---|--:|---|--:|---|
| 30 s | 14, 15 | 0.6 s before each loss began | 165 of 165 | The next one. After the second loss, a later fault delayed it |
| 1 s | 374, 390 | 0.4 and 0.3 s after each loss began | 165 of 165 | 6.0 and 6.2 s |

Cutting the power of all machines took 1.9 and 1.4 s. The rollback of 70% of the weight lost no served round either.

### The checkers can fail

[`plant_violations.py`](scripts/final-recorded-check/plant_violations.py) altered one answer at a time in this run's record of 30 s. Four more answers were altered in the second record.

| Alteration | Reported by |
|---|---|
| A price with one more digit | `certificate` |
| A round twice on a stream | `order` |
| A round missing from one node's final history | `durability` |
| An answer moved 100 s later, and not marked stale | `staleness`, `recovery` |
| A wrong average, a wrong candle, a series without one round, and a wrong `stale` at a past time | The second checker's row for each |

### Not exercised

- The contracts and the relayer, the dashboard, the TypeScript SDK, a separate signer, and real vendors.
- An upgrade from an earlier release, and the tools for backup, restore, `doctor` and `ok-to-stop`.
- Compaction, retention and the expiry of a root of trust, because the run is too short. The vendors froze for 40 s, and [not for an hour](frozen-hour.md).
- Forks, truncations and their alarms, beyond the absence of a false alarm. No run had an orphan.
- Changes of the listed pairs, slow disks, slow links and one-way partitions.
- That no report leaves a node early. Only the logs and metrics were searched.
- Whether each liquidation was right. The row `consumers` sees only the rounds that the liquidator used.
- At 1 s, `clock-step`, and that new members count in their first round. The first run showed the latter for all 40.

## The first run

Commit `5eb06a2f` ran with seed 1260, and without the schedule's last attack. It had no fork, lost served round or wrong price either.
**At 1 s, it published nothing for the whole attack of 33.0%,** which gave 49 of its 54 violations of `deadline`. That was CO1260.

The lab then ran [that sequence alone](scripts/final-recorded-check/repaired-members.toml), with a machine for each of 120 validators, and 1% packet loss.

| Commit | Earlier attack of 11% | Due rounds in the attack of 33% | Late or not published | Most failed views of a height |
|---|---|--:|--:|--:|
| `5eb06a2f` | No | 33 | 0 | 2 |
| `5eb06a2f` | Yes | 31 | 26 | 39 |
| `94e7f363` | Yes | 31 | 4 | 16 |

The last column covers the three slowest published rounds. So the fix ends the halt, and the first rounds of such an attack still miss their deadline.

After the first run, the second checker was corrected twice. It had ignored slow clocks when it judged `stale`, and had called it a false alarm when a command rejected a Byzantine endpoint's answer.

## Price age

The lab ran `healthy` and `brief` of [the time table](time-table.md) on `94e7f363` with new seeds, once each, on 123 of the same machines with 100 Mbit/s. Both passed.

| Period | Rounds | Price age p50 / p99 / maximum, ms | Skipped or late | Firm results |
|---|--:|---|--:|--:|
| 1 s | 100 | 433 / 512 / 563 | 0 | 100% |
| 30 s | 7 | 457 / 587 / 616 | 0 | 99.8% |
