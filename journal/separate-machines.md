# 120 validators on separate machines

## Summary

- No run had a fork, two values for a round, a lost served round or a panic. The check included power loss on a third of the weight and on every node, and an upgrade in place from 0.2.2.
- No workload skipped a round at 1 s, nor the healthy one at 500 ms. **Every target for the p99 price age and the staleness was missed,** and so were both ratios against CometBFT.
- The machines were oversubscribed, which explains most of the healthy tail. The run therefore does not show what dedicated cores would give.
- The deadline of 5 s does not always hold at a period of 1 s under attack: 5 of 100 rounds were late beside a Byzantine third, and 9 after an attacked handover.

## Questions

Every figure since release 0.2.1 comes from one machine with 32 cores, or from the simulator. Three questions remain that one machine cannot answer.

| Question | Why 32 cores cannot answer it |
|---|---|
| What are the price age, the staleness and the skipped rounds of 120 members in five regions at a period of 1 s, under each workload of `scenarios/production-*`? | 120 validators need 9 to 23 s of CPU for a round, in bursts at the same instants. [Their ages](cpu-per-round.md) therefore include waits for a core, and at 4,000 pairs for the one disk. The lab's emulated links also have no congestion control |
| Is the healthy p99 price age 2.5 times, and the staleness 2 times, better than that of the tuned [CometBFT baseline](../bench/baseline) at its best period? | The baseline takes 0.3 to 0.6 s of CPU per validator and round, so on one machine it measures the machine |
| Do the guarantees hold at 120 validators under power loss, partitions, stepped clocks and full disks, after an upgrade in place from 0.2.2? [The last such check](final-check.md) predates overlapping rounds, the closure and compaction | A killed process keeps its page cache, and one machine has one clock and one disk |

## The smallest run that answers them

The targets are stated for 120 members on 2 cores each, so that is the number of validator machines. The check's 40 standbys share machines with validators, and each machine simulates its own vendors.
The check adds 5 gateways of 2 cores, and 3 clients of 8, 4 and 8 cores, which must survive the power losses. That makes 128 machines and 270 cores.

| Part | Minutes |
|---|--:|
| Start of the machines | 4 |
| Seven workloads of about 100 rounds | 15 |
| The check, with [this schedule](scripts/separate-machines-schedule.toml) | 12 |
| The baseline at three periods | 4 |

Each part is rehearsed on loopback first, and runs once.

## The machines

Commit `3cc5cbaa` ran for 39 minutes on the 128 virtual machines above: AMD EPYC of family 25, 4 GiB per core, and an MTU of 60,000. A user-space tunnel that carries the traffic shares their cores.
The network added the round trips of `wan5`, which the validators measured to within 1.1 ms. It also applied each scenario's packet loss and bandwidth cap, so `bandwidth_mbit` was removed from the files that the hosts read.
All clocks were set from one machine before each run, and the lab then corrected them by at most 5 ms (16 ms at 4,000 pairs).

**The hypervisors did not supply two whole cores.** In every workload the median machine had 7 to 11% steal time, 42 to 63 of the 120 had over 10%, and the worst had 52 to 65%.
No machine was replaced, and no measured run was repeated.
Two launches failed through errors in the launch script, before any validator had started. The first workload ran before the machines' memory had been touched once, which is 3 to 4 times slower the first time; later healthy runs had a similar tail.

## Price age

```sh
oracle-lab host scenarios/production-healthy.toml --hosts HOST0,HOST1,... --host-index I --genesis-time T --data data --out out
oracle-lab check HOST0/out HOST1/out ... --out result
```

Each row is one run of 100 rounds of 1 s with default validators, so its p99 rests on the few slowest rounds. Times are in ms. Staleness is that of firm prices, and of bounds where marked ¹. CPU includes the lab's tracing.

| `production-` | Skipped | Price age p50 / p99 / maximum | Target | Staleness p50 / p99 | Target | CPU per round | Sent per round, MB |
|---|--:|---|--:|---|--:|--:|--:|
| `healthy` | 0 | 516 / 1,106 / 1,805 | 500 | 1,059 / 1,839 | 1,500 | 95 | 0.24 |
| `streams`, from a market move to the median validator | 0 | 546 / 987 / 1,007 | 600 | 1,068 / 1,773 ¹ | 1,600 | 107 | 0.16 |
| `stalls` | 0 | 999 / 1,652 / 2,079 | 1,000 | 1,501 / 2,177 | 2,000 | 120 | 0.31 |
| `mixed`, 1% loss | 0 | 1,380 / 1,969 / 2,101 | 1,400 | 1,882 / 3,043 | 2,400 | 176 | 0.33 |
| `attack-100mbit`, 1% loss | 0 | 2,331 / 5,293 / 6,221 | 2,000 | 2,887 / 5,857 | 3,000 | 250 | 1.36 |
| `4000-pairs`, order books, 100 Mbit/s | 0 | 725 / 1,310 / 1,743 | 750 | 1,247 / 1,954 ¹ | 1,750 | 205 | 0.58 |
| `healthy-500ms`, 120 rounds | 0 | 817 / 1,311 / 2,598 | None | 1,053 / 1,576 | None | 100 | 0.28 |

No price or bound was wrong. The targets of no skipped round and of 1 MB at 4,000 pairs are met, and those of 35 and 65 ms of CPU are missed. The plain price age of `streams` was 535 / 993 ms.
With order books, 92.9% (`streams`) and 93.3% (`4000-pairs`) of the results were firm. Thin pairs stay without a firm price for long, so the p99 staleness of firm prices there was 75 and 73 s.
`mixed` has the faults of `production-mixed-2s` at the same wall-clock times, so its pauses outlast the period.

| Finding | Cause |
|---|---|
| The healthy tail | A round waits for its last member. In 24 of the 25 rounds whose median age exceeded 600 ms, the last reveal came from one of the 42 machines with over 10% steal time. 46 rounds had a median of at most 500 ms, and the best 434 ms. But the best round reached its last node only after 496 ms, so a p99 of 500 ms would leave no margin on better machines either |
| `stalls` has a median of 1 s | Each stall sends its height to the slow path. The median seal froze at 348 ms and was decided at 627, and the price height at 873 and 990. So the median is at the target before any noise |
| `mixed`: 20 violations of `inclusion` | Each omitted a commit from a seal. Its author had restarted in the last 3 s or had been paused in the last 2 s, so the others had announced it as absent, as [the closure](../docs/internals/protocol.md#closing) allows. None concerned a member without a fault. The lab's rule at this commit predates the closure; [its successor](one-checker.md) was not run on these histories |
| `attack-100mbit`: **rounds 69 to 73 missed the deadline of 5 s,** by up to 1.2 s | Price heights are sequential. Those of rounds 69, 71 and 72 each had two failed views, behind a late round 68, and the queue drained by round 80. Round 78 had no price for 5 pairs |
| `healthy-500ms`: 1 violation of `inclusion` | Round 40 omitted the commit of a member **without an injected fault**. Its machine had 61% steal time. It was two rounds behind, and had sent its commit for round 38 not at all and that for round 39 555 ms late. That fits the same rule of absence, and KP14; the notices are not in the history |
| `4000-pairs`: 1 of 400,000 results had no price at 100 bps | Not traced |

## Against CometBFT

```sh
baseline node -testnet testnet.json -index I -genesis-time T -data-directory data -profile tuned -period 1200ms -rounds 44 -warmup 12s
baseline report -last-round 40 *.jsonl
```

The baseline ran healthy on the same 120 machines, with equal stakes and none absent. Staleness is at validator 0, as in the lab.

| Period | Rounds | Price age p50 / p99 / maximum | Staleness p50 / p99 | CPU per round | Sent per round, MB |
|---|--:|---|---|--:|--:|
| 2 s | 30 | 1,061 / 1,405 / 1,626 | 2,067 / 3,080 | 552 | 4.9 |
| **1.2 s** | 40 | 1,047 / **1,243** / 1,654 | 1,634 / **2,256** | 448 | 4.9 |
| 800 ms | 50 | 1,339 / 2,400 / 3,594 | 1,758 / 2,677 | 346 | 4.3 |

Against its best period, the healthy p99 price age is **1.12 times** better (target 2.5), and the median 2.03 times. The p99 staleness is **1.23 times** better at 1 s, and 1.43 times at 500 ms (target 2).
The baseline fixes a round with a median of 82 of 120 reports, so slow machines hardly delay it. This oracle waits for all members, and counted at least 99.4% of the healthy weight in every round. On noisy machines that is what costs the tail.
The baseline's age also ends inside the validator, with no client or verification.

## The recorded check

```sh
oracle-check generate deployment $HOSTS --periods 30s,1s --old-oracle OLD --schedule journal/scripts/separate-machines-schedule.toml
```

The other commands are [the manual's](../docs/internals/check.md), with `--dedicated` for validators and gateways. Two networks shared the machines for 595 s, so 40 machines ran four nodes and two markets.
Both started on `9cdf2d5`, and were upgraded in place at 34 s. The external faults were a partition without a quorum for 60 s, power loss on 31.6% of the weight for 20 s and on every node for 12 s, 2% packet loss for 74 s, and the partition of one region for 22 s.
The hosts added pauses, full, wiped and corrupted disks, clock steps of 15 s, Byzantine members with up to 32%, a duplicated key, vendor faults and a rotation of 40 members.

**Neither network passed.** Of 44 rows, 40 held at 30 s, and 31 at 1 s.

| Row | Promise | Checks, 30 s | Violations | Checks, 1 s | Violations |
|---|---|--:|--:|--:|--:|
| `certificate` | A served round has a quorum's certificate | 437,221 | 0 | 614,074 | 0 |
| `agreement` | A round has one value at every node | 438,889 | 0 | 619,792 | 0 |
| `order` | Rounds appear in order, also across reconnections | 430,356 | 0 | 598,019 | 0 |
| `history` | Each header commits to all earlier rounds, of both formats | 1,021 | 0 | 30,620 | 0 |
| `eligibility` | Only a member's committed report counts | 19 | 0 | 457 | 0 |
| `median` | The results follow from the reveals | 19 | 0 | 457 | 0 |
| `validity` | A price lies within the honest reports | 7,087 | 0 | 169,270 | 0 |
| `no-guess` | Without a quorum of reports there is no price | 513 | 0 | 13,530 | 0 |
| `abstention` | No member reports without two live vendors | 119 | 0 | 1,665 | 0 |
| `durability` | Every node ends with every served round | 165 | 0 | 165 | 0 |
| `recovery` | A restarted node serves no older round | 393,442 | 0 | 419,695 | 0 |
| `deadline` | A due round is served within its deadline | 761 | 0 | 39,252 | **28** |
| `availability` | A healthy node answers reads | 412,196 | 0 | 432,110 | 0 |
| `inclusion` | A pair that a healthy quorum reports has an estimate | 5,600 | 0 | 153,152 | **24** |
| `counting` | A timely member counts | 2,106 | 0 | 73,043 | 0 |
| `coverage` | 99.9% of the results have a price at 100 bps | 18 | **1** | 425 | **56** |
| `warm-up` | The same, within 60 s of a restart | 178 | **13** | 785 | **218** |
| `cold-start` | The same, without a history of quotes | 141 | **52** | 984 | **176** |
| `halt` | Nothing publishes without a quorum | 3 | 0 | 77 | 0 |
| `last-value` | The last round stays readable in a halt | 43,409 | 0 | 44,669 | 0 |
| `staleness` | An old value is marked stale | 9,887 | 0 | 54,376 | 0 |
| `freshness` | A fresh value is not | 303,576 | 0 | 318,558 | **3** |
| `timestamp` | A price looks no newer than its samples | 18 | 0 | 432 | 0 |
| `accuracy` | A firm price is within 50 bps of the market at its timestamp | 6,568 | 0 | 152,084 | **52** |
| `bounds` | So are the bounds | 6,715 | 0 | 158,392 | **582** |
| `rotation` | The approved committee takes over, and new members count at once | 83 | 0 | 83 | **1** |
| `evidence` | Evidence names only faulty members | 2,388 | 0 | 5,040 | 0 |
| `consumers` | A subscription delivers each round once, in order | 120 | 0 | 2,719 | **3** |
| `sdk` | The SDK returns only certified prices | 359,924 | 0 | 359,888 | 0 |
| `isolation` | A lying endpoint stops no read | 40,415 | 0 | 62,483 | 0 |
| `sampling` | Healthy members sample within 1 s of each other | 13 | 0 | 418 | **8** |
| `clock-step` | Rounds follow a step of a quorum's clocks | 2 | 0 | 0 | not shown |
| `secrecy` | No log or metric holds a report | 3,810 | 0 | 92,220 | 0 |
| `memory` | Memory stays within the documented limits | 165 | 0 | 165 | 0 |
| `exit` | A node exits only on a signal or a full disk | 548 | 0 | 548 | 0 |
| `lock` | A home has one process | 25 | 0 | 25 | 0 |
| `bundle` | An export verifies offline, unless altered | 25 | 0 | 25 | 0 |
| `limits` | The API enforces its limits on requests | 25 | 0 | 25 | 0 |
| `connection-limit` | The same for connections | 59 | 0 | 59 | 0 |
| `rate-limit` | The same for the request rate | 59 | **2** | 59 | **3** |
| `slow-subscriber` | A blocked subscriber delays no other | 47 | 0 | 47 | 0 |
| `foreign-network` | A node of another network gets nothing | 31 | 0 | 31 | 0 |
| `retired-keys` | Retired keys sign no new round | 48 | 0 | 48 | 0 |
| `injection` | Each fault took effect | 16 | 0 | 36 | 0 |

### The failing rows

Steal time was not recorded during the check. Its figures below are from the first workload.

| Row | Violations | Cause |
|---|--:|---|
| `deadline`, 1 s | 9 | **Rounds 269 to 277 took 5.2 to 7.1 s.** They were the first of the new committee, under 20% Byzantine and 12% paused or starved weight, and 2% loss. The rounds before already took 2 to 3 s, and round 269 was sampled 2.3 s late behind them. None was skipped (KP15, CO316) |
| | 2 | **Round 345 took 5.7 s, and round 346 was due and is `unknown`.** At 345 s, 48 members with 32% of the weight restarted as Byzantine. Round 346 was still uncertified at its deadline, and 1 s later wiped disks exceeded the budget, as scheduled. The restart took it as its base. No client had been served it |
| | 14 | Single nodes served a round late. All ran on three machines that also had a standby, with 24 to 32% steal time |
| | 3 | Release 0.2.2 skipped rounds 14, 20 and 26, before the upgrade |
| `accuracy`, `bounds`, 1 s | 52, 582 | **Rounds 273 and 274 hold the market's fall of 5% at 275 s, which followed their timestamps.** In the backlog above, their median commits left 2.1 and 2.3 s late. Their firm prices were 493 to 511 bps from the price before the fall, which is the price when they were sampled. The protocol allows a sample 3 s after its timestamp, but the manual said so only for outages. It now says so for queued rounds too. A read by time can therefore return a price from up to 3 s later |
| `inclusion`, 1 s | 24 | Four were under 0.2.2. In each of the others, a thin pair's quorum needed a healthy member that was not counted, beside abstentions and a fault, or just after one. In 18 of those rounds, 1 to 5 members with under 2% of the weight were missing, mostly on machines with over 20% steal time (KP7, KP14). The other two rounds came first after the power loss on every node |
| `rotation`, 1 s | 1 | Round 269 counted 37 of the 40 new members. Two were paused. The third was sealed but not counted, on a machine with 50% steal time (KP5) |
| `sampling`, 1 s | 8 | One member sampled 1.0 to 1.7 s late. Seven cases were on machines with 24 to 32% steal time |
| `freshness`, 1 s | 3 | Two validators marked a value of 2 to 5 s stale after the power loss. Their processes had started 5 and 8 s after the machines returned, and became active within 0.5 s of those answers. The check allows 5 s for a start |
| `consumers`, 1 s | 3 | **An error of the check.** Each `oracle watch` went from round 345 to 392, whose parent is 346. That base has no certificate, so the SDK must omit it. The check requires the parent, and has not been corrected |
| `rate-limit` | 2, 3 | The probe closed its own connection when its 13 s ended, on two machines. No request was refused |
| `coverage`, `warm-up`, `cold-start` | 66, 450 | The known limit of quiet books. At 1 s, 2.4%, 10.0% and 4.8% of those rows' results had no price at 100 bps, and at 30 s 0.9%, 5.1% and 5.3%. Most were beside a vendor that was 3% wrong, where over half of the pairs could lack one. In a sample of every fifth round, at most 2 pairs did once the faults and the warm-up had ended |

`clock-step` had no case at 1 s. There, the step of 15 s skipped the 14 rounds that it passed.

| Figure | 30 s | 1 s |
|---|--:|--:|
| From the sample to a healthy node's subscriber in due rounds, p50 / p99 | 1,604 / 4,525 ms | 1,272 / 6,932 ms |
| A current round after the upgrade | Next round | 4.6 s |
| After the partition without a quorum | 1.8 s | 1.5 s |
| After the pause of half of the weight | 2.6 s | 3.3 s |
| After power loss on every node | Next round | 5.3 s |
| Rounds published without 31.6% of the weight, after its power loss | 1 of 1 | 22 of 22 |
| Forged answers, all rejected | 9,747 | 11,426 |
| Peak resident memory of a node | 119 MB | 134 MB |

### Old rounds with the new client

After the load, the new `oracle` read from the gateways with only the genesis file. `oracle audit` recomputed all 70 published rounds that it was asked for, including all 31 that 0.2.2 had published.
`oracle price --round` verified 35 rounds, including those 31, and `oracle history` verified two pairs over the whole of both chains. The other requests were for skipped or unknown rounds, and the commands said so.

## Checks on one machine

These ran before, on loopback with five cores, and without power loss, partitions or clock steps. `coverage`, `warm-up` and `cold-start` need `max_quiet_ms = 1000` to hold.

| Commit | Validators, periods | Faults | Answers | Violated |
|---|---|---|--:|---|
| `519e937f` | 13; 30 s and 1 s | The `short` schedule, after an upgrade | 126,552 | Those three rows, and `inclusion` in two rounds during a build on the same cores |
| `89dcd960`, `5b506d83` | 10; 30 s and 1 s | The schedule above, with SIGKILL for power loss | 128,245; 126,960 | Those three rows |
| `88221e74`, `4138eaa4` | 15, 11; 30 s and 1 s | With `max_quiet_ms`: 30% killed or paused within a round, all killed three times, a rotation under kills, 30% Byzantine, wipes and a rolling restart | 99,502; 89,904 | None |
| `88221e74` | 11; 100 ms, 20 pairs | With `max_quiet_ms`: kills, a wipe and corruption around the first compaction, in 5,436 rounds | 231,427 | None |

## What remains open

- The price ages on dedicated cores. A next run should measure steal time first, and replace the machines that exceed a few percent.
- Whether a round should wait for its slowest member when machines are noisy. A shorter wait would cut the tail, and count fewer timely reports.
- A period of 1 s has little spare capacity under attack: two failed views in a few consecutive price heights queue rounds past the deadline.
- Compaction under real power loss. It begins at round 4,352, which no run on machines reached.
