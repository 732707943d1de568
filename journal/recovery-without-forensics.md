# Recovery without file forensics

**Problem.** A validator with an old log could vote twice, so the node tried to recognize old logs by inode numbers, birth times, a state file, generation markers,
a mirror of the watermark, and a declaration of moves. Each mechanism found one more way of copying files, and none could find a disk snapshot.
Their false positives halted host moves, late launches and upgrades (CO21, OP73, OP75, OP135, OP251). The way out, `override-lost-votes`, could fork the chain or halt it again.

With the protocol's fence, every log is treated as possibly old. This file has the decisions outside the protocol.

## What a log means now

Only the content counts. A log is lost if it is missing, fails a checksum, lacks a synced batch, or names another key. Every other log is replayed.

A log that 9cdf2d5 would have judged lost or copied by its files is therefore replayed too. Reading the old markers once, during the upgrade, was rejected:
it would keep all of the code, and its false positives, at the moment when every member restarts. Such a log is at worst rolled back, which the fence tolerates.
The old marker files are ignored.

This has a cost. Old logs on a quorum often used to halt the network, and now resume it and truncate the later rounds. One such log is easy to overlook:
that of `oracle init`, hidden under a volume that was mounted over `data/` and is later lost. The manual therefore deletes the log of every snapshot, which turns
a rollback into a loss. The network then waits for its operators.

## Where an acceptance lives

`accept-data-loss` must not outlive the loss that it accepts.

| Option | Result |
|---|---|
| A file that the next start consumes | The override's design. A backup repeated it (OP4), which only file forensics prevented |
| A record in the log | A snapshot repeats it, and it outlasts the start (OP6) |
| A flag of `oracle node` | It stays in the unit file, and accepts the next loss under the same committee |
| A request to the running node, kept in memory | Chosen. Nothing can copy it, and it needs no further start, which would fence the member again |

The node refuses a hash other than that of its current committee, and ignores an acceptance that it does not need. An operator who restarts the node before the network resumes must repeat the command.

The override also asked each `--url` for later rounds. `restore` fetches them instead, and an overlooked round is now an orphan and no fork.

## An unreadable log

A log that fails with EIO counts as lost, but its files stay until the member signs, so that a start on the repaired disk finds it intact ([SE25](bugs/SE25-transient-error-discards-log.md)).
The driver took "signs" to mean any record other than a start record. With restarts that was wrong: the promise of an entered restart is a start record, and the member's entry left
without it. The repaired disk would then have shown an intact log that lacked the promise. This was found by reading, and never in a run.

| Option | Result |
|---|---|
| Replace the log at once | Not built. One transient error on a third of the weight would again need the operators |
| Postpone only start records without an entered restart | Chosen. No message of the member depends on those |

`wal.Create` had a fault of the same kind: it took a failed `stat` for the absence of a log, and could have put the initial log over a used one.

## VM generations

A resumed memory snapshot should count as a start. The one interface for processes that I found is `vm_generation_counter` in the VMClock device, from a
[kernel patch](https://patchew.org/linux/20251127103159.19816-1-bchalios@amazon.es/20251127103159.19816-2-bchalios@amazon.es) of November 2025.
It needs the hypervisor's support, the shipped unit hides devices, and I had nothing to test it on. It is not built.
A forward clock step fences the process once NTP corrects the resumed clock. Until then, the rollback of both log and clock is outside the assumptions.

## When to restart the next validator

The manual said to restart while `oracle_quorum_margin_ratio` exceeds the own share. That metric counts votes, and a restarted member votes seconds before it prices every pair.

| Signal | Result |
|---|---|
| The margin, without fenced members | Kept for alerts. It still ignores prices |
| `oracle_pair_spare_weight_min_ratio` | It ignores whose weight is spare and how wide their bounds are, and is outdated for up to a period after a restart |
| A "warm" flag in each member's status | It needs a threshold, and 99% of 4,000 pairs still loses 40 |
| Recompute the newest round without this member and the unready ones | Chosen, as `oracle ok-to-stop`. It uses the rule that decides real rounds, and names the pairs |

A member that restarted after the newest round's sample has a complete report in that round, from its previous process. So a member is ready only if its connection is older than that sample.

Four validators with five streams each and 4,000 pairs were restarted in turn at a period of 1 s, on a shared machine. The first two rows differ only in the signal, and precede bounds and the fence.

| Signal | Runs | Rounds below 99% priced | Fewest priced pairs | Rounds between restarts |
|---|--:|---|---|---|
| Quorum margin | 1 | 13 of 17 | 752 | 1 |
| `ok-to-stop` | 3 | 1 of 47, 1 of 49, 0 of 49 | 2,382, 1,171, 3,998 | 9 to 15 |

I first attributed the remaining rounds to the machine's load, which was low. In the one that was inspected, four rounds after a restart, the report of another, healthy member was not counted,
as in [KP14](bugs/KP14-healthy-members-uncounted.md). A committee of four has no spare weight while one member warms up, and no signal can predict a second fault.

### With bounds

I expected bounds to end the remaining losses. They ended the loss of estimates, and showed another one: with bounds, `ok-to-stop` never passed, in 2 of 2 runs of 90 s.
It listed about 60 of the 4,000 pairs, and was right. Two of the four members have the simulated vendor with narrow spreads. A bound needs over half of the weight,
so without one of those two, the widest remaining report decides it. Those thin pairs went from 7 to 50 bps to 51 to 73 bps, past the tolerance.
With seven members and 1,000 pairs, the command listed 17. No order or pace of restarts helps, because the member's absence alone has this effect.

| Option | Result |
|---|---|
| One allowance, `--max-lost-pairs` | It also accepts as many pairs that lose their bounds beside a member that warms up |
| Ignore the loss of firm prices | Not built. Consumers of firm prices would lose pairs without anyone's decision |
| A separate `--max-uncertain-pairs`, 0 by default | Chosen |

The same workload, with the default `max_clock_skew` and an allowance of 100 pairs, on 32 cores at a load of 70 to 150:

| Run | Rounds | Skipped | Rounds with a pair without bounds | Firm pairs before | Fewest firm pairs | Rounds between restarts |
|--:|--:|--:|--:|--:|--:|---|
| 1, with one allowance | 67 | 0 | 0 | 3,982 | 3,908 | 9 to 13 |
| 2 | 69 | 0 | 0 | 3,972 | 3,917 | 10 to 13 |

A restarted member needs 8 to 10 s for estimates of all 4,000 streamed pairs. A healthy member went uncounted once in these runs, outside a restart.
Within one, that would still have cost most pairs for a round.

## A power loss with absent members

A quorum that lacks a member waits 2 s from its start before it restarts. I first took the skipped rounds for a defect. The quorum cannot know that its logs are current,
and the absent member may be one handshake away with later rounds, which an earlier restart would truncate. A host without power refuses no connection, so no signal ends the wait sooner.
With all members back there is no wait, and at a period above 2 s the wait only delays the first round.

## Runs on real processes

All runs shared 32 cores at a load of 60 to 170. Clusters have 4 or 7 members, and a recorder reads every node about 300 times a second. Each seed injects six faults, at a random write
of the log, except for the rolling restart and the bare quorum. The seeds do not fix the timing.

| Run | Settings | Clusters | Failed |
|---|---|--:|--:|
| Disk faults, handovers, power loss, rolling restart; seeds 20 to 35 | 500 ms, 100 pairs | 112 | 1 |
| The same, seeds 300 to 309, after the fix below | 500 ms, 100 pairs | 70 | 0 |
| Rolling restart, 72 further seeds | 500 ms, 100 pairs | 72 | 0 |
| Disk faults, seeds 50 to 53 | 1 s, default skew | 8 | 1 |
| The same, after the fix below | 1 s, default skew | 8 | 0 |
| Rolling restart and power loss, seed 41 | 30 s, 400 pairs | 2 | 0 |

The first two rows run the disk faults with a `max_clock_skew` of 1 s, and all else with the default. No run gave a round two values or a false `skipped`.

- **A loss came back.** A member lost its log, voted again for 13 rounds, and counted as lost again after a crash of all members. With two new losses, the network then waited for its operators.
  Its log still held the horizon of the loss, which only the peers' answers had lowered. The short skew had hidden this. A member's first vote now ends the logged loss.
- **One pair had no price in one round** of a rolling restart of four members, with the reason `too_few_reveals`, while one member was stopping. So one of the other three had abstained.
  The cause is not traced: it did not recur, and 12 seeds with every report logged showed no abstention at all. The test now prints the reports.
- **A dropped handover raised no fork alarm,** because the store took the later committee's rounds for truncated ones. `TestForkRaisesTheAlarmAndIsResolved` found it.
- **A base that hands over has an unmarked history leaf,** because its successor starts no incarnation. An earlier run failed on the test's own assumption to the contrary. The SDKs now remember such a term.

The tests had mistakes too. A flipped last byte no longer damaged a round, because records of format 2 end in padding.

## The tests of deadlines run alone

The tests of power losses and of the rolling restart allow no skipped round at periods from 500 ms. In `go test ./...`, beside the simulator and at a load of 150 on 32 cores, six of their eight runs skipped a round.
They keep their limits, and now run with `make deadlines`, which CI calls on the idle machine. Kills of all nodes, with their checks of agreement and durability, stay in the quick tests.
