# One scheduler for the uplink

All figures are simulated, with 120 members, five regions and links of 100 Mbit/s, unless stated. The simulator has one queue per uplink.

## Problem

Four review passes ([review-protocol.md](review-protocol.md), faults 1, 2, 4, 5 and 7 to 11) found one kind of fault: a reply or a relayed reveal queues ahead of something that
a deadline or an inclusion needs. Each fix limited one more kind of reply. That left per-peer limits on entries with a weight factor and an exemption, a budget for history,
a paced queue for seal heights, two paced queues and a hold for sync, and two size limits for what a leader sends. Nothing limited a relay. At 4,000 pairs, 99 light faulty members
with one holder, empty announcements and requests still stretched a round to 15.0, 6.9, 6.0 and 6.8 s on four seeds, and failed more than 2 honest leaders.

## Design

Everything that a request or a claim causes is a transfer in `peers/scheduler.go`.

| Rule | Reason |
|---|---|
| Pace at 11 MB/s, with own messages counted and 5 ms of backlog | An own message waits for 5 ms and one transfer |
| Weighted fair queueing, by virtual finish time | Faulty and lagging members have under a third of the weight, whatever their number and whatever they ask for |
| A least share of half the mean, and at most 1/32 for all outsiders | A quorum or a handover can need a member without weight. The faulty part stays below (1/3 + 1/2) / (1 + 1/2) = 56%, outsiders aside |
| Urgent transfers cost 1/128 | One leader has 1/41 of a flooded uplink, and would need 6 s for 99 reveals of 4,000 pairs |
| One waiting transfer per peer and kind, and one copy of an entry per 4T | Bounds the memory, and the frames that the receiver must read |
| A sync response ends after 64 KiB from the own commit to publication | The largest transfer is then one round with its reveals, which is as large as the own reveal's broadcast. The grace interval allows three of those |
| A sync response is charged with its committee documents and commits | The driver builds it later, so the charge must be an upper bound ([review-uplink.md](review-uplink.md), fault 1) |
| An idle uplink cancels the peers' debts, and a decision ends the urgency of relays | Faults 2 and 4 of that review |
| Transfers resume after 500 ms in any case | On a faster link, own messages can exceed the rate for good |

**Inclusion.** The own reveal is never scheduled, and waits as in the first and sixth row. A response of 1 MiB from just before the own commit ends within the seal height, as before.

**Progress.** Faulty members can withhold their reveals and votes, show a reveal to one member only, announce or report any set, and request anything. A false set or request
spends only its sender's share. Urgent bytes are bounded: one frozen set per leader and height, one proposal per view, and a relay's capacity per view. No peer is starved, because no class has strict priority.
A reveal is lost to a view only if its 8 relays are faulty or the copies arrive too late; those that arrive late count for the next leader. That is an argument, and no bound on failed leaders is proven.

**Agreement.** Nothing that is signed changes. 0fe89c5 ignores a block request for the zero hash without charging a limit, and drops relay requests as before.

## Options rejected on paper

| Option | Why not |
|---|---|
| Strict priority of current heights over history | Requests for reveals would starve every catch-up. A lagging member is part of the faulty third, so its share already protects the others |
| Virtual clock (real time instead of virtual time) | A member that has used an idle uplink for 150 ms would owe 18 s |
| Start-time or self-clocked fair queueing | A heavy member would wait for one transfer of each of 99 light ones |
| Ignore announcements that no honest member could send | The set of the honest members is plausible, and lacks the same 99 reveals. With it instead of the empty set, 16 pairs of runs differed by 130 ms at most |
| Erasure-coded reveals | The leader would send 1.5 copies instead of 8, but it needs a new signed format |

## Steps

The attack is that of `largereveals_test.go`: one holder, empty announcements, all clocks 15 s behind, and each second requests for all reveals, the state and stored rounds.
The old script had exact clocks and smaller requests. Price ages leave out the 15 s. Each silent faulty leader costs about 0.7 s, and 1.3 s from view 5.

| Step | 99 light faulty, seeds 0 and 1 | 39 faulty, seeds 0 and 1 |
|---|---|---|
| Before | 15.0 and 6.9 s | Not run |
| The scheduler alone | 2.8 and 4.3 s; 1 and 1 honest leaders fail | 7.0 and 3.7 s; 1 and 2 fail |
| Reveals streamed to relays, capacity by weight, reports of holdings | 2.1 and 2.8 s; none fails | 5.5 and 2.1 s; none fails. Seed 0 has four faulty leaders in a row |

The three changes of the last row were not measured separately.

- **Capacity.** A relay took 8 reveals whatever its weight. 21 honest members thus had 168 of 960 assignments, although the draw was by weight.
- **Streaming.** A relay request carried its reveals, so the leader had to stop at 1.5 MiB. It now sends first copies first, and goes on during the view.
- **Reports.** Announcements are stale after the first relay, so each leader spread every reveal again. The first attempt repeated the announcement, and the simulator
  rightly called that an equivocation. A block request already lists the holdings.
- **Urgent relays.** With a needed voter of almost no weight, 1 honest leader failed on each of 3 seeds, and 2 did once with a backlog of 10 ms. With relayed reveals urgent, 1 fails on 1 of 3.
- **Least share.** It was an eighth of the mean in all other figures of this file. A review then gave 18 of 21 honest members almost no weight, and 3 honest leaders failed at 4,000 pairs.
  With half the mean, that round is decided in view 4 after 3.9 s.
- **Backlog.** The first version had 10 ms and responses of 128 KiB. By calculation that exceeds the margin of 31 members with 1,000 pairs, 30 ms.
- **Order.** The scheduler raised the p50 of `slow-entries-and-announcements` from 2,473 to 2,506 ms. I blamed the order, but sending to the farthest members first gave 2,502 ms.
  It is kept, and was not measured elsewhere.
- **Batches.** One entry per transfer had added 140 packets per round, each of which can be lost. Batches of 16 KiB leave 50, and give 2,493 ms.

`TestManyLightRelaysCannotFailHonestLeaders` failed on one seed, and I first blamed the relays. The votes were faster, so the next leader had the notarization early
and proposed before the finalization reached it. The test counted proposals, and now compares the decided view with that of the first honest proposal.

## Search

The scripts combined 400 and 4,000 pairs, 39 equal or 99 light faulty members, a needed voter of almost no weight, false relay requests of faulty leaders, and the requests above.
The faulty reveals went to one holder, to the light voter, to 21 holders, to all but one voter, or unannounced to the first 1 to 4 honest leaders. About 160 runs on 5 seeds, spread over the steps above:

| Runs | Failed honest leaders | Slowest round |
|---|---|---|
| Before relays were urgent, about 120 | 2 once, otherwise 0 or 1 | 7.0 s |
| After, 45 | 0 or 1 | 4.5 s |

No run missed a deadline or closed a connection at a limit. The scripts were not kept, apart from the cases in `largereveals_test.go`. The simulator does not model a receiver that stops reading.

## Cost

`oracle-sim bench --loss 0.01 --rounds 20` with the flags of docs/performance.md, 80 rounds, once each; p50 / p99 in ms. The p99 of 80 rounds lies in the slowest round, and follows its number of views.

| Row | Before | After, without batches |
|---|---|---|
| Two stalled members | 726 / 995 | 727 / 995 |
| Rotating faults | 1,270 / 1,375 | 1,271 / 1,375 |
| 39 Byzantine | 2,289 / 3,303 | 2,129 / 3,238 |
| `slow-entries-and-announcements` | 2,473 / 2,913 | 2,502 / 3,174; with batches 2,493 / 3,482 |
| The same, 4 other seeds | 2,476 / 3,563 | With batches 2,495 / 3,454 |
| `slow-downlink-burst` | 3,326 / 4,306 | 3,305 / 4,869 |
| Rotating faults and `slow-late-proposals` | 2,422 / 3,635 | 2,426 / 3,673 |

The 19 ms in the fourth row remain. The likely cause is that proposals and relayed reveals now leave at 88 Mbit/s, behind the own votes.

`BenchmarkCatchUp` ran alternately on a machine with a load of 60 to 75: 2,516, 2,006 and 1,552 rounds/s before, and 1,511, 1,994 and 2,064 after. That shows only that there is no large change.

## Rejoining after a catch-up

On machines, 39 members that had caught up made 6 rounds of 1 s late ([measurements.md](measurements.md)). The simulator shows that once the members are at most 64 rounds behind, so that they fetch reveals.
From 70 rounds behind it did not: one response without reveals reached the tip.

| 39 members restart 59 rounds behind, 2 seeds | Slowest round at the others | Rounds above 1 s | The last member has the first round after |
|---|---|---|---|
| Before | 1,638 and 1,266 ms | 4 and 2 | 3.9 and 4.3 s |
| The scheduler alone, 70 rounds behind | 1,537 and 1,368 ms | 3 and 3 | 5.9 and 4.9 s |
| With the rule below | 604 and 601 ms | 0 | 5.2 s |

So the slow tail was not the cause. A member one round behind counted as voting. It fetched that round only after T, committed late, and split the frozen sets. The delayed round made it late again.
It now stays passive until it is between rounds. It rejoins at once if the other voting members are no quorum, and after 8T in any case, because faulty members can claim to vote.
That costs up to 2.2 s when they do: the stall with a needed member 20 rounds behind went from 4.7 to 5.9 s.

The last 64 rounds arrive about a second later than before, because responses are small during a round. These runs had responses of 128 KiB, which also hold one round with reveals. The 3 rounds in 2 s of the machines were not reproduced. By reading, they fit
a miss behind the hold or the 1 MiB/s, and then probes of 41 members for each round. Both limits are gone.

## Open

With 3 heavy and 18 weightless honest members, and 15 heavy and 84 weightless faulty ones, 1, 1, 2 and 3 honest leaders fail on 4 seeds at 4,000 pairs, within 6.7 s.
Relays are drawn by weight, so three uplinks carry every honest copy, and the weightless faulty announcers get as much of them as the weightless voters.

Requests for the published round are now limited per height, but those for stored history can still fill an idle uplink ([review-uplink.md](review-uplink.md#second-pass)).

A member on 1 Mbit/s that misses one sync response probes a third of the members after each T, and receives up to 1 MB of copies of one round.
