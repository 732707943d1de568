# Review of bounds, restarts and history proofs

A model-made review, by a model that wrote none of the three designs. It used real processes on one 32-core machine with a load average of 55 to 210,
from commit b981cbf9 to 8073372b. [The scripts](scripts/review-bounds-and-restarts) launch each network by the manual, and name their inputs in the first lines.

## Findings

| Finding | Shown by | State |
|---|---|---|
| **A fork within the wording of the assumption about old disks.** A fifth member joins and keeps running. The other four start from snapshots that precede its first start, and restart within a second. It redials only every 5 s | `rollback_of_a_whole_committee`: 4 of 4 runs. None of 8 runs forked whose restored homes had its address | The assumption is narrowed (OP122). A longer wait was not built: it would cost the first due round after every power loss |
| **That fork raised no alarm** on a node whose newest round was the handover. The gateway stayed stale, and `doctor` said only that | `TestRestartThatDropsAHandoverRaisesTheAlarmAtAGateway` | Fixed. The store compared the restart with the stored round at its height, which the restart explains |
| **A gateway stayed stale** after two truncations, if the second built on rounds that the first had dropped, and the gateway held one round between them | `TestGatewayFollowsARestartOnRoundsThatAnEarlierRestartHadDropped`, `two_snapshots` | Fixed. Those rounds were no conflict, so nothing looked for the later restart |
| The new `doctor` says that a running validator of 9cdf2d5 has no prices | `upgrade` | The manual says to use the old binary until the restart |

A wrong guess: the first 8 runs of the first finding held, which looked like a property of the protocol. Their new member had connected before the snapshots, so the old homes dialed it.

## The manual

Every procedure of `docs/guides/recovery.md` was followed, and the backup, host move, rolling restart and upgrade of `docs/guides/operations.md`, at periods of 1 s and (except forks and halted handovers) 30 s.
The expiry after 14 days and the repair of a damaged round were not. No command failed. The reader had to guess six things, which the manual now states:

- `init` already writes a `checkpoint` line, and a second one is an error.
- `doctor` keeps failing for 10 minutes after a duplicate has stopped.
- How to tell the branch of a node. The validators of a rolled-back branch may raise no alarm.
- A wiped validator that the chosen branch has retired finds no peer, and `doctor` suggests `accept-data-loss`.
- A gateway's `doctor` did not name the missing members of a halted handover.
- The backup prints a warning about `admin.sock`.

## The record

39 runs had 4 to 7 validators and two gateways, at periods of 1 to 30 s, with 1,512,763 answers about 2,724 rounds. Plain HTTP read every node, and two Go clients and one
TypeScript client each ran a view, a subscription, latest reads and past reads. Nodes were killed, paused, wiped and rolled back at random steps, also around handovers and before a jump of over 128 rounds.
The seven runs that fork on purpose are excluded, as is one in which the script passed no committee.

| Promise | Checks | Violations |
|---|--:|---|
| A round has one hash and one set of results, at every node and client | 1,250,414 | 0 |
| No answer calls a served round `skipped` | 8,789 | 0 |
| The final chain skips no served round | 2,901 | 0 |
| Without a rollback or an unrestored loss, every served round stays certified in the chain | 1,282 | 0 |
| One fault at a time, a host move, a rolling restart and the upgrade lose no round | 389 | 0 |
| Each round extends its parent | 2,685 | 0 |
| A plain read returns no result of an uncertified base | 1,081,186 | 0 |
| A read returns the requested round, or the round at the requested time | 484,402 | 0 |
| A fresh latest round does not regress, except from an orphan | 251,864 | 0 |
| A stream or subscription omits no round of the chain | 14,307 | 0 |
| A firm price is within 50 bps of the market | 35,628 | 0 |
| Bounds miss the market by at most 50 bps | 36,249 | 0 |
| A truncation raises no fork alarm | 1,512,763 | 0. 42 reads were `unverifiable`, when nodes on old disks served a dropped branch |
| A client that verified an orphan reports a truncation | 48 | 0 |
| A reported truncation happened | 107 | 0 (a) |
| A round is `unknown` only at a restart | 76,726 | 0 (a) |
| No node exits | 245 | 0 |
| Every node reaches the final chain | 245 | 4, the stale gateways (b) |
| Views, subscriptions and latest reads continue | 351 | 12, behind those gateways (b) |
| A node keeps the orphans that it has served | 122 | 28, which those gateways had not yet dropped |

(a) The first judge knew only the final chain, and reported 6 and 176 cases in which a later snapshot had brought dropped rounds back, with their old values. It now uses every restart that was served.
(b) The script caused two more of each: it read round 1 from a node that had started at a checkpoint, and it acknowledged a truncation that a second one had replaced, which the SDK refused.

At a period of 1 s, every node served a new round 0.8 s after the end of a fault at the median, 2.0 s at p95 and 11.8 s at most (203 faults). At 30 s it was the first due round in 12 of 12.

`oracle-check` ran its own [schedule](scripts/review-bounds-and-restarts/check-schedule.toml) with seed 9120, on 11 validators at periods of 3 s and 30 s: the upgrade from 9cdf2d5,
a fall of 15% during a freeze and a power loss, crashes during a rotation, wipes, and Byzantine members.

| Rows | Cases | Violations |
|---|--:|---|
| `certificate`, `agreement`, `order` | 178,804; 180,819; 178,791 | 0 |
| `history`, `validity`, `accuracy`, `bounds` | 276; 8,433; 8,277; 7,139 | 0. The largest error was 12.9 bps |
| `deadline`, `inclusion`, `counting`, `sampling` | 1,752; 7,742; 2,749; 131 | 6, all in rounds 3 to 9 at 3 s: still on 9cdf2d5, at a load of 200 |
| `cold-start` | 65 | 14, the known failure of that row |

At 30 s, three crashes of 60% of the weight, for 2 s at each sample time, lost three consecutive rounds. That is the documented cost of the fence.

## Interval fusion

A new [generator](scripts/review-bounds-and-restarts/random-faults_test.go.txt) shares no code with the simulated market. It has 3 to 5 streamed, polled and converted vendors, spreads of 2 to 150 bps,
and moves of 0.4 to 15%, also of the rate. One vendor has a bias, drift, noise, flapping, lag or a held price, or any number freeze beside a right one whose spread is at most 30 bps.
5,900 seeds gave 811,596 reports after the fault, 184,338 of them in runs with a restart. **None had a firm price 50 bps off, or bounds that missed by 50 bps.**
Its first version froze every vendor of the rate by mistake, and found that at once. The open cases below were constructed, not found at random.

## Proposed assumptions

A case is an assumption if a healthy run gives the same input, or if it exceeds the faults that the manual tolerates and a tolerated run gives that input.
It is open if it is itself a tolerated fault, and wide bounds or an honest age would be right in both runs.

| ID | Verdict | Reason |
|---|---|---|
| KE3, KE5, KE23 | Assumption | No vendor shows the move, and the age shows the silence |
| KE6, KE11, SO73 | Assumption | Two vendors are wrong. Covering them would let one wrong vendor remove every firm price. The case of last trades equals a constant price |
| KE9 | Assumption | The third vendor was wrong within the age of the evidence, so "a right vendor" must mean right for 4 minutes |
| SO61 | Assumption | It costs a firm price, which would be wrong in the equal run |
| **KE8** | Open | Two vendors freeze a second before a fall to 30, and 100 is firm. The equal run has an outlier, and would lose a firm price for one round |
| **SO211** | Open | Two frozen vendors beside a right one give a firm 120 for 100. The rule was kept for the firm prices of a first round |
| **KE7** | Open | 59 minutes after one of a rate's two vendors failed, the other gave a firm price 11% off, with an evidence age of 1 s. A continued rate never ages |
| Chosen bounds | Assumption | Each bound is a quantile of the whole weight, so leaving reveals out only moves it outward |
| ST1 in the feed | Open (OP301) | The pacing of subscriptions is a cost, and no equal run is claimed |
| KP1, OP235, KP9, KE19, KP19, CO102 | Assumption | The two runs in each journal file give the deciding node the same messages |
| KP10 | Assumption | The same. It includes a silent stop up to a period and 5 s before the second approval, which a probe could shorten but not remove |
| OP122 | Assumption, narrowed | See the first finding |

The files `replaced-tests-*.md` have the review of the changed tests.
