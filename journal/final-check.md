# The independent check

## Problem

The simulator and the lab share `chain` with the product, so a mistake in a format or in the median could be on both sides
of their comparisons. Neither has real power loss, TCP over lossy links, or homes made with the operator's commands.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Source of the checker | The SDK; or the documents alone | The documents. `check/proof` passed every vector that it reads on its first run, so `formats.md` does suffice for a verifier |
| When to judge | While recording; or afterwards | Afterwards. A wrong check can be fixed without another run on 168 machines, and a check can be tested on a doctored record |
| Record size | Every body; hashes only; each distinct body once | Each distinct body once, without `certificate` and `stale`, under zstd. Hashes would not show what a wrong answer said. With 121 nodes and all reveals, 16 rounds took 5.0 MB |
| Fault times | One interval; or two | Two. Injection takes seconds. A wide interval would demand a halt that has not begun, and a narrow one a deadline that is not owed |
| Clock steps and 2% loss | Excuse the nodes; or not | Not excused: the requirements promise the deadline while a quorum is connected. That is stricter than the lab, which needs clocks within a period |
| Enough rounds in little time | One network after the other; or both at once | A 30 s and a 3 s network on the same machines. Both see every fault |

A check without a case prints NOT SHOWN, and `injection` fails if a stopped node answered, so an empty run cannot pass for a good one.

## Rehearsals on one machine

Both ran on loopback, on 32 cores with a load average of 80 to 200 from other work, so their latencies mean little.

| Run | Faults | Result |
|---|---|---|
| 15 validators with Zipf weights, 5 standbys, 5 gateways and 3 recorders, for 577 s at both periods | SIGKILL of 30% of the weight and of everything; 12 s pauses of 28% and 47%; three emptied disks; 22% Byzantine; a freeze of 3 of 10 vendors with a 5% jump; an outage of all vendors; a rotation of 5 members; a rolling restart | No violation in 704,000 answers. 19 of 19 and 188 of 192 rounds were published, and all 195 due rounds met their deadline. 2,571 forged answers were rejected. The largest price error was 8.6 bps |
| A devnet of 120 validators and a gateway, for 16 rounds of 3 s | None | No violation. Verifying 24,000 answers took 1.3 s |

Neither had power loss, partitions, packet loss, disk faults or clock steps, and no value became old enough to be stale.

## First run on 168 machines

Commit `f1882da`, for 736 s on the same layout as the second run, with 22% Byzantine weight and without corrupted files. No log held a panic.

| Finding | Detail |
|---|---|
| `deadline` violated at 3 s | Rounds 138, 142, 144, 147 and 158 first arrived after 3,157, 3,636, 3,608, 3,289 and 3,089 ms. They are 5 of the 31 rounds with 22% Byzantine weight, an interval that also held deleted data directories, replaced machines, the vendor freeze and the rotation. The cause is not diagnosed, and this run includes no fix |
| Recovery at 3 s | A current round came 1,859 ms after the pause of a quorum, 3,555 ms after the partition without a quorum, and 5,253 ms after power loss everywhere |
| Rotation | The first round of the new committee counted 40 of 40 new members at 30 s, and 39 at 3 s. The row held |
| Injection drifted | Each slow step delayed the later ones, by 14.5 s at the restart after power loss everywhere. The timeline uses recorded end times, so the intervals widened and fewer rounds were due |
| The random mix was cut from 110 s to 47 s | It drew a one-way partition, two power losses and two pauses, and no loss, reordering, duplication or bandwidth cap. The timeline excuses its two regions from 560 s, although it began at 675 s |

The largest price error was 15.5 bps. All 4,031 forged answers were rejected, and 38 logs show the full disks of 19 machines.

## The deployment

The scripts of the first run were never committed, so it could not be repeated. `generate`, `host` and `timeline` replace them.

| Question | Options | Choice and reason |
|---|---|---|
| Who injects process faults | One controller; or each host, from a shared schedule | Each host. The controller drifted by 14.5 s. Only what a machine cannot do to itself stays external |
| The random mix | Independent draws; or shuffled cycles | Three concurrent cycles, of link, region and process faults, for 150 s. Independent draws had left out loss, reordering and duplication |
| Weights | Zipf 0.8; or 0.9 | 0.9. Two regions then hold 31.6% instead of just over a third, so rounds stay due while their 66 machines have no power |
| New members | More than half must count; or each | Each one that no fault excuses, with epochs of 2 rounds. The old rule passed 39 of 40 without a name |
| Promises that need the machine | Leave them to unit tests; or probe on each host | Probes, for the directory lock, bundles, API limits and unrequested exits. Corrupted files count as a wipe, so `durability` shows their repair |

Both rehearsals ran commit `217b9b7` for the schedule's 935 s.

| Rehearsal | Result |
|---|---|
| 15 validators on loopback, with the process and market faults | Every row held at both periods. A first attempt was stopped because `oracle-lab byzantine` refused `report_frozen`, which only scenarios have. The `exit` probe reported it |
| 10 validators, 3 standbys, 2 gateways and 3 clients on 18 machines, with part of the random mix | `last-value` failed for 3 nodes at each period, and all else held. Region 0 held 37% at this size, so its partition halted the chain and cut region 1 off from its only recorder. At 120 validators it holds 29%, so the row was left as it is. A region's power loss also killed a recorder, which was restarted: clients must be outside the regions' failure domains |

## Second run on 168 machines

Commit `2ef7d04`, run once, with the machines and faults of [the third run](#machines-faults-and-figures-of-the-third-run). The machines had idled for
6 minutes of a fixed budget, so the generated schedule was edited before the launch: 30 s less at the start, 30 s less of the partition
without a quorum, and 28 s less of the mix. No log held a panic, and all 19 behaviors fired.

| Finding | Detail |
|---|---|
| The first run's failures did not recur | All 51 rounds of 3 s with 25% Byzantine weight were due and on time, and both handovers counted 40 of 40 new members |
| `deadline` violated at the launch, at 3 s | Round 1 was skipped, and round 2 took 4,585 ms. The validators started between +4.9 s and +6.4 s from the genesis time, two to a core, and a standby flooded from +5 s. That is an error of the run: a `--genesis-delay` of 22 s was too short to copy the deployment. The timeline excuses no launch, and was not changed afterwards |
| `deadline` and `sampling` violated in round 253, at 3 s | It took 3,337 ms, and `standby-144` sampled 1,551 ms after `validator-57`. A region without power and crashed members left 68.8% of the weight, and it was their first round under 2% loss. 14 of 79 members sampled over 100 ms late, which fits lost ticks that waited for TCP retransmissions. The price block then needed view 1 |
| Recovery at 3 s | A current round came 1,737 ms after the pause of a quorum, 3,440 ms after the partition without a quorum, and 4,222 ms after power loss everywhere |
| Slow tail at 30 s | Stream events of healthy nodes in due rounds had a p50 of 1,232 ms and a p99 of 16,027 ms. All of that tail is round 1, and another effect of the late launch: hosts that start after the genesis time get no log of votes, so the members sat out half a period |
| Round 9 took 6,605 ms at 30 s | A partition had cut off 28.9%, and an earlier slow disk had left 5.8% sealed but uncounted, which makes suspects. The rest were no quorum, which is the documented wait until the cutoff. The round came just after the heal |

The largest price error was 13.3 bps. All 16,399 forged answers were rejected, and 72 logs show an exit on the full disks of 36 machines.

## The promises that two runs had not shown

| Question | Options | Choice and reason |
|---|---|---|
| Where the new faults go | Among the old ones; or after them | After them, so that the seed draws the same hosts and the same mix, and the conditions of round 253 recur |
| Blocking a stream | Replay the history; or block a live round | A live round, because only that can delay other subscribers. Merkle paths for 400 pairs, an 8 KiB receive buffer and 536-byte segments make one round exceed both socket buffers |
| Retired keys | Expect any error; or add a control | A control: without a checkpoint the client must accept the same forged round. Otherwise a malformed forgery would pass |
| Secrecy | Search on each host; or log distinct tokens and search afterwards | Afterwards, where all reveals are. A counter can equal a price by chance, so 2 matches among a report's 400 prices are allowed |
| A quorum's clock step | Excuse the later rounds; or move their deadlines | Move them. The step comes last and outlasts the load, because a step back would halt the chain |
| Stale marking | One row; or one each for old and fresh values | Two. The second run's single row held at 30 s without one old value |
| Another protocol version | | Not possible from outside: `oracle genesis verify` refuses such a file, and the handshake's bytes are not documented |

Two loopback rehearsals with 15 validators ran the process and market faults for the full length. A build overlay of `time.Now` stood in for the
last clock step, and three validators logged at the level `debug`. The first had two errors of its own. The node's 503 can precede the request,
and `http.Transport` discards it, so the connection probe now uses plain sockets. And the launching shell exited during a pause, so the
stopped processes got SIGHUP. In the second, every row held.

## Third run on 168 machines

Commit `8d530ff`, run once, with the unedited schedule. The hosts started 52 s before the genesis time. All 32 rows held at both periods,
and no log held a panic. The figures are [below](#machines-faults-and-figures-of-the-third-run).

| Finding | Detail |
|---|---|
| Round 253's conditions recurred | The same 68.8% ran under 2% loss. Rounds 273 and 274 took 960 and 881 ms, with samples 95 and 77 ms apart. In the two other intervals with about 30% down under loss, the slowest rounds took 2,039 and 2,209 ms. That is about ten rounds in all, too few for a rate |
| Round 10 took 8,359 ms at 30 s | The same faults as in round 9 of the second run, and it again came just after the heal |
| Round 14 took 11,246 ms at 30 s | The first round with 25% Byzantine and 6% wiped weight. Only 68.9% were sealed, and they sampled within 41 ms of each other. The Byzantine members were still recovering, and `validator-31` logged a connection to a quorum only 7 s into the round. The missing links below are the likely cause, but that is not shown |
| Single subscribers lagged by up to 13 s at 3 s | Streams of `gateway-163` during the one-way partition, and of two standbys at the end of a region's partition. The figure excuses a node that is cut off, but not a client, so it probably measures the partition |
| Recovery at 3 s | A current round came 2,392 ms after the pause of a quorum, 4,075 ms after the partition without a quorum, and 4,442 ms after power loss everywhere. Each is 0.2 to 0.7 s slower than in the second run |
| The quorum's clock step | The next sample came after 646 ms at 30 s, and 475 ms at 3 s. The nodes were serving reads, so this does not test an idle node's bound |
| Unscheduled faults | For minutes after two heals, the virtual network reported missing links of up to 2 members with 1.8% of the weight, and briefly of a replaced machine. The timeline does not excuse them |
| Injection drifted | Each replacement took about 100 s instead of 40. The second began 54 s late, so it missed the second wipe, and overlapped the Byzantine members for only 16 s. Other external faults began up to 4.4 s late |

All 16,692 forged answers were rejected, and 72 logs show an exit on a full disk.

### Machines, faults and figures of the third run

Commit `8d530ff` ran once on 168 virtual machines with the five regions' round trips of `wan5` and a 1,500-byte MTU: 120 validators with
Zipf weights, 40 standbys and 5 gateways on one core each, and 3 four-core clients. Their processors differ by up to a factor of 2.
Two networks, with periods of 30 s and 3 s, shared the machines for 1,012 s. **Every row held at both periods.**

| | 30 s | 3 s |
|---|--:|--:|
| Rounds scheduled, published and [due](../docs/internals/check.md#faults) | 34, 34, 30 | 342, 321, 299 |
| From the sample time to the first client, in due rounds: median and maximum | 917 and 11,246 ms | 630 and 2,385 ms |
| The same to the subscribers of each healthy node: p99 and maximum | 11,475 and 13,670 ms | 2,496 and 13,166 ms |
| Widest spread of healthy members' samples | 379 ms | 442 ms |
| Largest price error | 16.5 bps | 18.9 bps |

The faults were power loss on 66 and on all 165 nodes, 12 s pauses, clock steps of ±15 s, slow and full disks, 2% packet loss, one-way and
region partitions, 64 s without a quorum, 2 replaced machines, deleted and corrupted data directories, a freeze of 3 of 10 vendors, an outage of all
vendors, 19 Byzantine members with 25% of the weight, a rotation of 40 members, and a rolling restart. Then came 150 s of random faults, with
reordering, duplication, 1 Mbit/s links, and 31% of the weight down under 2% loss. Last, the clocks of 70% of the weight stepped 15 s forward.

## Limits of the check

- It sees only what clients and operators see: not the traffic between validators, and not an honest reveal that was left out of a priced round.
- `secrecy` knows only the counted reveals, and finds salts in hex or base64 and prices in decimal. It would miss a leak of one or two pairs.
- The honest range comes from the counted reveals, which is at least as narrow as that of all honest reveals.
- It cannot see the liquidator's accounts. The bound of 50 bps on the price error stands in for wrongful liquidations.
- The deadline is met when the first client has the round. Other nodes must only hold it at the end; their delay is a printed figure.
- It reads JSON. The binary format is covered only through gateways, `oracle watch` and the liquidator.

## One planner and one supervisor

Problem: `oracle-check` had its own process control, fault timing, weight selection and market file, beside the lab's, and it needed six more faults.

| Step | Result |
|---|---|
| Share only the supervisor, the scheduler and the disk damage (`internal/faulttest/inject`) | 81 more lines, not fewer: the hooks cost what the second copy had. The gain is that faults may overlap on a host, which rotating pauses beside Byzantine members need |
| Also write the schedule as a scenario file, and use the lab's planner and market | `deploy/market.go` and the hand-written schedule go, and a second schedule is 11 lines. Chosen |

Scheduling and supervision, with the planner, had 3,148 lines of Go, and have 3,278 with the upgrade, the duplicated key, starvation and seven more kinds of market fault.
The review's estimate of 1,100 fewer lines counted code that has no twin: generating homes by the operator's commands, and the probes.

| Question | Options | Choice and reason |
|---|---|---|
| A slow member without hooks or root | A TCP proxy; `tc`; SIGSTOP in cycles | Cycles of 500 ms stopped and 50 ms running. They need nothing on the host, and slow the production binary. They are not a slow link, which stays an external fault |
| A due round under changing faults | One quorum that is healthy throughout; or some quorum at each instant | Each instant. Otherwise a round that stalls until the next set is paused stops being due, and excuses itself |
| A late node or a delayed recorder | Excuse every node during link faults; or ask for proof | Proof: an older round in an answer to a request that was sent after the deadline |
| Quiet markets | Drop the row `inclusion`; or bound the quiet time | Bound it at 10 s, and excuse members for that long after a start. In a rehearsal without a bound, 20 of 168 due rounds of 3 s lacked a price, 8 of them under the old release |

Members now cap the sampling time that they report. A capped time is only a lower bound, so `sampling` and `clock-step` compare intervals, and show less than they did.

Wrong guesses in the rehearsals: a duplicate was expected to connect, but peers refuse it in the handshake; 40 pairs do not fill a socket, so the slow subscriber was never blocked;
and a Byzantine third that halts the chain leaves no round to show that it ran, so forged answers count as that proof too.

With the rebuilt core, a loopback run of the short schedule (11 validators, 400 pairs, loaded machine) had its slowest 30 s round at 1,876 ms, against 15,674 ms before. It found that one wrong vendor of five made
honest members abstain on up to 65 pairs for two rounds, which the feed then fixed. The feed still abstains on about 1 result in 2,000 of the book model, when a busy book pauses. `inclusion` had blamed every
`no_price` on the protocol, so it is now two rows: `inclusion` for pairs that a healthy quorum may have reported, and `coverage`, which allows 2% of a round for any cause. That is looser than a price for every pair,
and both rows were checked against the record with the wrong vendor, which must still fail.

## Two runs on 165 machines with protocol 2

The short schedule, with the upgrade from df30b80: 120 validators, 40 standbys, 5 gateways and 3 clients in five regions. Each single-core host ran both networks, with streaming sources.
No run violated a row of agreement, validity, inclusion, order or durability. Neither passed as a whole.

| Row | First run, 568072d | Second run, bd12334 | Cause |
|---|---|---|---|
| `deadline`, 30 s | Held; p50 / p99 / maximum 2,285 / 4,536 / 5,616 ms | Held; 2,173 / 3,319 / 3,859 ms | The slowest rounds are those with Byzantine members and packet loss, during the handover or beside pauses |
| `deadline`, 3 s | 30 violations | 47, some at the lost host | Under those faults a round takes 3 to 5.5 s, and skips the next. **Open** |
| `clock-step`, 3 s | 1 violation | 1 | The first sample came 1.9 s or more after the step of a quorum's clocks, against a quarter period. Not traced. **Open** |
| `freshness` | 471 and 700 | Held at 30 s; 7 at 3 s, all at the lost host | Restarted nodes marked a young round stale until they had caught up, as the API documents. The row now excuses a value from before a restart. That is looser, and was changed after the failure. On the first record it leaves 31 answers, those printed from a gateway 7 s after its start |
| `availability` | Held | 83 and 120 | One VM was lost before the run, and its replacement joined after 77 s. All printed violations name it |
| `retired-keys`, `injection` | Violated | Held | The probes began at 510 s, and the hosts were back from the power loss at 513 s |
| `slow-subscriber` | Not shown | Held at 3 s; violated at 30 s | The same; then a wrong fix. Moved to 520 s, the probe ended at 550 s, before 13 s had passed since the round at 540 s. It is back at 510 s, and not shown at 30 s |

The catch-up benchmark fell from 3,400 to 1,700 rounds/s. The cause was not the new limit on history replies: its 119 in-process peers were building their proof index. With a prepared index it gives 3,200 to 3,350.

## Restoring the loosened rows

A review found that four rows had been loosened after failures.

| Row | Options | Choice and reason |
|---|---|---|
| `coverage` | Keep 2% of a round; or add a bound on the run | Both. The measured rate was 0.05%, so 2% hid a factor of 40 |
| `freshness` | Excuse a restarted node while the value is the latest; or until it has caught up | Until a status that was requested after the restart is not `syncing`. A pause excuses nothing |
| `sampling` | The reveals' times; a new log line; or the metric of the commit step | The metric, which the previous release has too. Two scrapes less than a period apart, with one commit between them, give its exact time and only one round that fits. A round without two such times is no case |
| The warm-up excuse, and books that stay quiet for at most 10 s | Delete both; or also report those rounds apart | Apart, as `warm-up`, with the same limits. One row would fail after every restart, and hide any other cause |

Mixed releases no longer excuse anybody, and both releases get the same configuration, as an operator's would. The upgrade takes 33 s instead of 11, because
11 batches with 5 s of excuse each left no due round. The slow subscriber moved from 510 s to 84 s: hosts that came back 3 s late from the power loss missed its only round of 30 s.

`withhold_certificates` is the halt of the review on real sockets. It cannot see votes as they are sent, so it times its certificates by the nullification.
In the simulator (8 of 31 members, 30 seeds) the seal took up to 8 views on 0fe89c5, and 4 with the fix. It did not reach a halt there.

| Rehearsal: 11 validators, 3 standbys and 2 gateways on loopback, upgraded from 0fe89c5, on a loaded machine | Result |
|---|---|
| The first 245 s, on the old feed | Only `warm-up` failed: 17 of 1,200 results had no price at 30 s, and 189 of 12,400 at 3 s. Later rounds lacked 0 of 2,000 and 3 of 18,800. The depeg cost at most 30 bps |
| The short schedule, on the new feed | `coverage` failed too. One vendor that turned 300 bps wrong left 201 of 400 pairs without a price, and 20 after 24 s |
| The same run, at 3 s | The chain halted for good at 352 s, by an error of the schedule. The Byzantine third withheld certificates while another member lost its disk. Back on honest code, those members learned of votes that their logs lacked, and rightly refused to vote. That phase now omits this behavior |
| The short schedule again | The chain recovered. `warm-up` and `coverage` still failed, with 191 of 400 pairs unpriced after the wrong vendor. At 3 s one round missed its deadline, between the two lost disks beside the Byzantine third. Every other row with a case held, `isolation` included |

## Run on 168 machines with the restored rows

Commit `3d5831f`, run once with the short schedule and the upgrade from 0fe89c5: 120 validators, 40 standbys, 5 gateways and 3 clients in five regions.
Each host had one virtual core for both networks and its market, and processor speeds differ. No machine was lost, and no log held a panic.
**Neither network passed:** 33 of 38 rows held at 30 s, and 26 at 3 s. Agreement, validity, order, durability and accuracy held in both, with a largest error of 34.5 bps.

| Row | Violations, 30 s | 3 s | Cause |
|---|--:|--:|---|
| `deadline` | 0 | 91 | 55 in the halt below. 31 under Byzantine members, the known miss: 23 late rounds, 5 skipped and 3 late nodes. 5 in rounds 10 and 11, during the upgrade, when both networks sampled on one core |
| `coverage` | 3 | 97 | One vendor that turned 300 bps wrong left 133 of 400 pairs unpriced at 30 s. At 3 s it left up to 110, and three rounds had no price at all. Quiet pairs also lack a quorum while the Byzantine 25% are uncounted |
| `warm-up` | 10 | 81 | A new process abstains on a pair until its quotes change: 2.7% and 4.3% of the results |
| `inclusion` | 1 | 2 | One pair each, for which the quorum needed an uncounted healthy member. Twice that was `validator-43`, the slowest host: it committed 0.5 s late while it ran both rounds and a probe |
| `sampling` | 1 | 3 | Single members sampled 1.3 to 2.3 s late under 2% loss and floods, when the median host used 77% of its core. Not traced further |
| `slow-subscriber` | 1 | 2 | The checker: it read a clock that was stepped 15 s forward, and probed a Byzantine member that was restarting |
| `recovery` | 0 | 1 | A wiped member answered with round 2 just after its 11 s of excuse. Its catch-up of 115 rounds took 10 s beside 32% of Byzantine weight |
| `rotation`, `clock-step`, `retired-keys`, `bundle`, `isolation` | 0 | 40, 1, 41, 19, 2,569 | The halt. They need a current round, and a read of a stale round took over 2 s |

**The 3 s chain halted after round 115, and did not resume.** Byzantine members with 32% of the weight signed votes outside their logs at the height where the chain waited.
Answers to the restart handshake then proved lost votes to 23.8% of the weight, which outlasted the return to honest code. With 12.8% wiped, that is
the stated limit of a third. No other member was marked. Omitting `withhold_certificates` had only made this rarer: the first guess of its cause was too narrow.

The three rounds without a price also needed the heaviest member, with 14.9%, to abstain on all 400 pairs. Its five vendors alone do not explain that: replayed on one machine,
they give 247 abstentions, and 2 after `25b73a4`. Stream heartbeats that are over 3 s old on a saturated core would explain it, but that is not shown.

| Slowest rounds | First client, last healthy node | Faults |
|---|---|---|
| 8, at 30 s | 3,071 and 4,075 ms | 20% Byzantine, 12% paused or starved, 2% loss. Rounds 9 to 11 took up to 2.8 and 3.6 s |
| 1, at 30 s | 3,336 and 4,003 ms | The upgrade |
| 74, 76, 99 and 80, at 3 s | 7,563, 6,307, 5,862 and 5,776 ms; up to 8,225 ms | Those of round 8. One member counted 96 failed views in rounds 69 to 99. The first round of a backlog also delays the next, by up to 2.7 s |

A review of the rows found these gaps, which remain:

- `inclusion` requires a price, not that each timely member counts. Healthy members were uncounted in 5 of 14 due rounds of 30 s, at most three in a round, and no row failed for it.
- No fault leaves a validator with one vendor, or freezes all vendors, so no row can fail for the need of two independent vendors.
- No row bounds memory or CPU, probes a gateway's limits, or runs the TypeScript SDK. The longest freeze lasts 50 s, not an hour.
- `coverage` and `warm-up` each allow a pair two unpriced rounds, where the single row allowed two in all. Closed since: `warm-up` also applies the limit to the rounds of both.

| Change to the checker | Options | Choice and reason |
|---|---|---|
| Unlogged votes of former Byzantine members | Drop `equivocate` from that phase; lower its weight; or override | The host runs `oracle override-lost-votes` when a member returns to honest code. The others weaken the test for forks, and that member is faulty at those heights anyway. With 16 validators on loopback, 5 Byzantine and 5 wiped, 2 of 3 runs halted before and 0 of 6 after. The override also resumed one of the halted networks |
| The slow subscriber | Correct for the clock; or move it | Moved to 508 s, clear of clock steps and Byzantine members. On a clock 15 s behind, its bound of 5 s had been 20 s. The nodes were active again by 504 s |

Reading the override for that change showed a fault of the product: an answer that arrived after the quorum's proved the same lost votes again, and undid the override.
With 120 members nearly every handshake has such an answer. The override now covers the height at which its handshake ends.

## Final run on 168 machines

Commit `b81b78c`, run once, with the setup of the previous run. No machine was lost, no log held a panic, and no chain halted for good.
**Neither network passed:** 34 of 38 rows held at 30 s, and 33 at 3 s. Every row had a case. Agreement, validity, order, durability, recovery, `isolation`, `slow-subscriber`
and accuracy held in both, with a largest error of 40.4 bps, and so did `deadline` at 30 s. The changes to catch-up and seal proposals of `019d7e8` came after this run.

| Row | Violations, 30 s | 3 s | Cause |
|---|--:|--:|---|
| `deadline` | 0 | 99 | 44 under Byzantine members, the known miss: 38 late rounds and 6 skipped. All 41 rounds with 2% loss missed it. **53 had no Byzantine member, and are the backlog after a halt:** rounds 130, 131, 155 and 168, and 49 late nodes in rounds 132 and 156. 2 in rounds 10 and 11, during the upgrade |
| `coverage` | 1 | 13 | At 30 s, 7 of 2,400 results against a limit of 2: abstentions in three rounds with 20 to 26% of the weight uncounted. At 3 s, four rounds had no price at all (below). The other rounds lacked 32 of 20,000, which also exceeds 0.1% |
| `warm-up` | 11 | 76 | A new process abstains on a pair until its quotes change: 2.3% and 3.3% of the results. Two violations at 30 s come from the pair limit across both rows |
| `rotation` | 2 | 0 | 2 of 40 new members were uncounted in their first round. They sampled 1.4 and 0.7 s late, under 2% loss and floods |
| `sampling` | 1 | 12 | At 30 s, the first of those two. At 3 s, spreads of 1.0 to 1.9 s: 5 under loss and floods, 3 just after restarts, and 4 at three slow hosts after a halt |
| `inclusion` | 0 | 2 | One pair each, in rounds 44 and 169, whose quorum needed an uncounted member. In each round such a member had sampled over 1 s late |

Each host has one core for two networks and a market. With few faults, three of the late members (151, 159 and 156) were among the six slowest of 120 to commit.
The later of the two new members was not slow then, and closed a flooding connection at its sample time. Whether CPU or retransmissions delayed it is not shown.

**The backlog.** After a halt, members start a round about 3 s late, and the next ones follow at once. Each takes about 1.7 s, so the lag falls by only
1.3 s per round: after the power loss, rounds 166 to 168 took 6.1, 4.2 and 3.4 s. The row excuses 5 s. The previous run had halted before most of these faults. **Open.**

**The rounds without a price** (72, 73, 75 and 77) are those of the previous run, and its guess of late heartbeats was wrong. The new log line shows that the two heaviest members
abstained on all 400 pairs, as the biased vendor superseded every vendor that has timestamps. Their hosts' clocks had been 15 s ahead from 83 to 125 s, and each host runs its own market,
so those vendors' timestamps were ahead too. `Source.minOffset` keeps such a minimum, and rises by only 500 ppm. Every later update then looks 15 s old, and cannot answer a jump for 15 s.

| Input to one `Source`: 15 s ahead for 42 s | Apparent delay at 216 s | After 1 hour | After 8 hours |
|---|--:|--:|--:|
| The local clock and the vendor's timestamps | 14.95 s | 13.26 s | 0.66 s |
| The local clock alone | 0 | 0 | 0 |

So the checker made the input: a validator's clock does not move its vendors' clocks. But the product does distrust a vendor for hours after timestamps that were ahead, which cost only missing prices here.
Neither was changed, because no run could have followed. The market could keep its own clock, and `minOffset` could expire while the absolute delay is near zero.

| Slowest due rounds | First client, last healthy node | Faults |
|---|---|---|
| 1, at 30 s | 3,832 and 4,350 ms | The upgrade |
| 8, 11, 9 and 10, at 30 s | 3,532, 3,163, 2,700 and 2,675 ms; up to 4,295 ms | 20% Byzantine and 2% loss; in three of them 12% paused or starved |
| 116, at 3 s | 44,010 and 44,579 ms | Late under 32% Byzantine. One second after its deadline, wiped members left no honest quorum until that fault ended |
| 73, 100, 75 and 84, at 3 s | 6,825, 6,248, 5,941 and 5,811 ms; up to 7,642 ms | Those of round 8. In that phase, most rounds started 1 to 3 s late behind their parent |

Round 12 of 30 s was not due, and took 46 s. It came 21 s after the Byzantine third ended, as in the previous run. That is within one period, and was not traced.

### Review of the last changes to checks

| Change | As strict as before? |
|---|---|
| The override after a Byzantine phase | No row changed, but the run no longer requires that such members recover by themselves. That is now a stated halt |
| The slow subscriber at 508 s | Its bound is right again, but it no longer runs beside Byzantine members or clock steps |
| Waits for an empty send queue, and for a stopped network's last round | Yes: no assertion changed |
| `TestStartsAfterACheckpoint` | Yes for its purpose. It now requires a refusal where a running gateway crossed a gap of 14 days, and still requires the restart without the option |
| The feed's tests in its second review | Stricter: no skipped rounds at an onset, 99.13% at every period, 77% from USDC alone, 86.0% of USDC, and a bound on prices inside wide books. The last three remain looser than at 0fe89c5 |

## Tracing the run of b81b78c

Method: each member's commit times from its metrics, each node's serving times from the streams, the view of each price certificate, and the extra delay of a cheap read as a measure of a host's load.

| Symptom | Cause |
|---|---|
| After a halt, rounds started about 3 s late | A member ticked the round that its clock was in, even 0.3 s before the next. It also sampled old pulses: after the Byzantine third, one of 13.9 s and then one of 4.1 s, which cost 3.5 s |
| Each then took 1.7 s | 0.3 s of lead, and 1.4 s instead of 0.6. Members commit when they have the parent, so the last commit came 0.4 to 0.7 s after the first. The price height then took the slow path in every round of a backlog |
| 18 of 27 rounds without a fault took the slow path too | In 8 of them a slow machine's reveal was not counted. Such machines delayed reads by up to 850 ms during slow rounds |
| Samples 1 to 2 s late after a restart (4) | The member had the parent 1.5 to 2 s late, and committed at once. Two had idle cores, and trailed the chain by a round for 4 to 7 s after connecting to a quorum |
| The same under loss and floods (5), and on a slow machine (2) | Reads were delayed by 100 to 850 ms, so the cores were busy. The share of retransmissions is not known |
| The two new members of `rotation` | One delayed reads by up to 880 ms in both its processes, and closed a flooding connection 18 ms after the sample time. The other was a slow machine |
| A spread of 1.8 s in round 130 | **The checker.** A member committed for round 130 at the height that sealed round 126, and again at the next. Only the second sample can count |
| Rounds 10 and 11, in the upgrade | Commits were on time. Every round of the upgrade took the slow path, in 1.3 to 1.8 s, and in round 10 both networks took it on one core, up to view 2. Round 11 was its backlog |
| Round 12 of 30 s | The cutoff of half a period. It sealed members that had committed and were then wiped, and waited 15 s for their reveals, because just restarted members had abstained on 332 pairs. On loopback the reveals left at 390.4 s, and the round came at 405.4 s |
| Rounds 72 to 112 | From the first commit to the first client a round took 1.8 to 5.0 s, with a median of 3.1. That is the period, so the backlog never drained |

**The market took 18% of a core** beside each validator, against 0.6% for the host's agent and 4 to 9% for a node of a small committee. It recomputed a whole quote in each slot of three event clocks, eight times per event.
Each part is now cached until its next event. A step of the busiest vendor takes 16 µs instead of 430, and a hash over 90 s of five vendors' quotes is unchanged. The market now takes 7 to 9%, spread over writes, wake-ups and formatting. A longer step would have lowered the load on the feed.

| Change to the check | Options | Choice and reason |
|---|---|---|
| The vendors' clock | Always monotonic; one market for all hosts; or a key | The key `monotonic_clock`, which the check sets. A suspended laptop would leave a monotonic market behind, and a remote one would be partitioned. After a quorum's step, timestamps are in the vendors' future, so `accuracy` takes the true prices at the round's receipt |
| `counting` | Every healthy member; 99% of them; or each timely entry | Each timely entry. A healthy member on a starved core is outside the budget, and 99% would allow one censored member of 120. An entry is timely if it left at most 50 ms after those of over a third of the weight, because every quorum then has a voter that holds it. The row cannot see a reveal that faulty members delay by withholding the seal |
| `abstention` | Judge the prices; or each report | Each report. Half of the members lack the last vendor, so the round would have no price even if the others reported it. The two faults follow the old end of the schedule, so they exempt no round that was judged before |
| `memory` | The node's metric; or the kernel's peak | The kernel's, against the documented machine. That is 10 times the usual peak, so a slow leak still passes |
| `cold-start` | Loosen `warm-up`; or split it | Split, with the same limits. Without history, a quiet book and one that froze an hour ago send the same bytes, so no correct feed can hold this row. As one row it would hide a failure to restore the history |
| `validity` | | A rehearsal violated it in round 12, which spanned the Byzantine 32% and then a duplicated key of 29%. The judge took both for faulty, although the second fault began 4 s after the seal. A report is now honest if its member was so until the first honest reveal |

## Run of b33540d on 168 machines

Run once, with the same setup and the longer schedule. No machine was lost, no log held a panic, and every row had a case. **Neither network passed:** 38 of 42 rows held at 30 s, and 35 at 3 s.
Agreement, validity, order, durability, `counting`, `rotation`, `warm-up` and `memory` (86 MB at most) held in both. So did accuracy, with a largest error of 42.3 bps, and `deadline` at 30 s.

| Row | Violations, 30 s | 3 s | Cause |
|---|--:|--:|---|
| `no-guess`, `abstention` | 400, 120 | 0 | **Round 21 priced every pair 9 s after all vendors had frozen.** A source's timeout had the floor of a quote's, 4/5 of a period, so a whole stream could be silent for 24 s. The loopback rehearsals had no clock step, and so no round of 30 s in the freeze |
| `isolation` | 0 | 222 | At one client, 563 reads ended together with a stale round, after up to 5.6 s, and 4 s after the gateways had a fresh one. They probably joined one fetch that had begun in a halt, and waited for the hanging endpoint. Not reproduced |
| `recovery` | 0 | 11 | Two wiped members caught up at 2 to 11 rounds a second beside the Byzantine third, and served old rounds after their 11 s of excuse. Their machines were 96% and 82% busy, of which the node took 13% |
| `deadline` | 0 | 92 | 66 nodes in round 10, which took 2,934 ms in the upgrade. 25 under Byzantine members, the known miss: 9 late rounds, 15 late nodes and 1 skipped round. Round 130 was skipped: its parent came 7.3 s after the Byzantine third ended, and members waited for round 131. No backlog violated the row |
| `inclusion` | 1 | 2 | At 30 s, a reveal was 354 ms late while 30% were paused. Round 11 left 3 members unsealed in the upgrade. **Round 131 left 23 unsealed:** 23 members had committed for the old round 129 at its height, 0.8 s before the others committed for 131. `counting` cannot see a commit for another round |
| `sampling` | 0 | 3 | Spreads of 1,006 to 1,175 ms: one in the upgrade, and two under loss and floods. Not traced further |
| `coverage` | 0 | 2 | 27 of 26,400 results against a limit of 26, and 9 pairs in a round with 71% counted and three vendors frozen |
| `cold-start` | 4 | 47 | 3.2% and 2.3% of the results, as no history exists after the upgrade |

| CPU of the median host | Busy | Nodes of 3 s and 30 s | Market | Steal |
|---|--:|--:|--:|--:|
| No fault | 30% | 5 and 3% | 9% | 1% |
| Floods and 2% loss | 53% | 8 and 3% | 8% | 4% |
| Both networks' rounds and a restart batch | 82% | 11 and 9% | 7% | 14% |

The rest is not attributed, and includes the kernel and the virtual network's tunnel.

| Slowest due rounds | First client, last healthy node | Faults |
|---|---|---|
| 1, at 30 s | 3,795 and 5,168 ms | The upgrade |
| 8, 9 and 10, at 30 s | 3,105, 2,667 and 2,536 ms; up to 3,882 ms | 20% Byzantine, 2% loss, and 12% paused or starved |
| 106, 105 and 104, at 3 s | 4,085, 4,027 and 4,007 ms; up to 4,636 ms | The same. Round 104 started on time, and the others 1.1 s late behind it |

Round 12 of 30 s came 7 s after the Byzantine third ended, instead of 21.

### Review of the changes to the check since a0a1f7a

Method: each change was read against its promise, and the judges of a0a1f7a and of today were run on the records of b33540d. Of the old rows, only `no-guess` and `warm-up` differed. No change had to be reverted.

| Change | As strict as before about its promise? |
|---|---|
| `sampling` takes a member's last commit | Yes. An earlier commit for the round belongs to an earlier height, and each counted report still bounds its own sample |
| `validity` takes a report for honest until the first honest reveal | It accepts more, but only reports that were committed before their member became faulty. Those are honest reports in the promise's terms |
| `warm-up` and `cold-start` | Stricter: each has the old limits, and 32 violations became 47. But a row that always fails hides a new cause, such as a slow return from an outage of all vendors, so its rounds must be read |
| `no-guess` begins at the sample time | Yes. It differs only after a quorum's clock step, where the old judge rejected five rounds that were sampled before the freeze |
| `accuracy` takes the truth no later than the receipt | Yes: two instants and 50 bps, as before. `timestamp` still rejects a round that is dated too late |
| Only an outage of all vendors, or all but one, excuses prices | Stricter. The schedules had no other outage |
| The vendors' monotonic clock | Yes for a validator's wrong clock, which now differs from its vendors'. The run no longer has timestamps that are ahead together with that clock, which remains a stated limit |
| The cached books | Yes. Both versions give one hash over 20 s of ten vendors' quotes, with two jumps and a freeze |
| Two faults after the old end, and the test's bound of 11 minutes | Stricter. They follow every round that was judged before |

`counting` now also takes a healthy member's commit for another round, if it left after a client had the parent, and so belongs to the same height.
On the records of b33540d it finds 8 members in round 131 of 3 s, and nothing else. A member that commits just before any client has the parent is still not a case.

## Run of 751c2ed on 168 machines

Run once, with the same setup and the stricter `counting`. No machine was lost, no log held a panic, and every row had a case. **Neither network passed:** 39 of 42 rows held at 30 s, and 34 at 3 s.
Agreement, validity, order, durability and `memory` (114 MB at most) held in both. So did accuracy, with a largest error of 42.9 bps, and `deadline` at 30 s.
`no-guess`, `abstention`, `isolation` and `recovery`, which failed in the previous run, held. The power loss took the transcript of round 161 of 3 s, so its median is unchecked.

| Row | Violations, 30 s | 3 s | Cause |
|---|--:|--:|---|
| `deadline` | 0 | 70 | 68 under Byzantine members, the known miss: 15 late rounds, 52 late nodes and 1 skipped round. **Two had no Byzantine member, as in the previous run.** Round 10 took 3,588 ms in the upgrade, with the median host 86% busy. Round 130 was skipped, because its parent came at 393.1 s, 5.7 s after the last Byzantine member had restarted |
| `coverage` | 1 | 5 | At 30 s, 3 of 2,400 results against a limit of 2. At 3 s, 92 of 26,400 against 26. Round 100 lacked 56: three vendors were frozen, two members abstained on 46 and 19 pairs, and only 69% counted. 28 were in rounds 35 to 42, where a quarter was uncounted. Three pairs exceeded their own limit. **Abstentions have increased** (below) |
| `warm-up` | 0 | 1 | One of those pairs, by the limit across rows. The row's own rounds lacked 6 of 13,200 results |
| `inclusion` | 1 | 2 | One pair each, in or just after the upgrade, whose quorum needed a late reveal. In round 1 of 30 s, five healthy members were uncounted. The four that were traced were 99 to 100% busy, and the two measured reveals were 286 and 1,604 ms after the median. In rounds 13 and 19 of 3 s, one reveal was about 255 ms after it, on machines with 14 and 48% steal time |
| `counting` | 0 | 1 | Round 16 did not seal a member whose metric dates its commit 3 ms after the sample time. It is the member of round 19, and had 41% steal time. A stall between that metric and the send is likely, and is not shown |
| `freshness` | 0 | 7 | One wiped gateway marked round 131 stale, at an age of 2.3 s, in answers that spanned 0.1 s. It was its first current round, and it served it just before it logged that it had caught up. The judge excuses only a restart after the value's timestamp |
| `sampling` | 0 | 3 | Spreads of 1,140 to 1,760 ms under loss and floods, at two members whose machines were 100% busy, with 19 and 25% steal time |
| `cold-start` | 6 | 45 | 3.3% and 2.3% of the results, as no history exists after the upgrade. The rounds that it judged after the outage of all vendors priced every pair |

| Abstentions in the counted reports, at 3 s | b33540d | 751c2ed |
|---|--:|--:|
| Round 25, half a minute after the upgrade | 616 | 991 |
| Rounds 37 to 39, beside wrong clocks | 240 | 773 |
| Round 71, without a fault | 67 | 116 |

The market has the same seed, but its events depend on the time of day. So the increase may come from the market, or from the stricter rules for frozen streams and delayed quotes between the two commits. It was not traced.

| Slowest due rounds | First client, last healthy node | Cause |
|---|---|---|
| 11, 10, 8 and 9, at 30 s | 3,533, 3,291, 3,018 and 3,006 ms; up to 4,310 ms | 20% Byzantine and 2% loss, and in three of them 12% paused or starved. In the first three, the seal took 1.4 s and the price block 1.6 to 2.1 s |
| 4, at 30 s | 2,832 and 3,166 ms | A quarter withheld certificates, beside wrong clocks |
| 1, at 30 s | 2,770 and 3,516 ms | The upgrade |
| 89, 88 and 90, at 3 s | 5,270, 4,827 and 4,718 ms; up to 6,287 ms | Those of round 8. Round 86 started on time and took 3.9 s. These started 2.1, 1.1 and 2.6 s late behind it, and the backlog lasted until round 95 |
| 72, at 3 s | 3,156 and 5,784 ms | The start of the Byzantine phase and of the loss |
