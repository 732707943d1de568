# Review of the third protocol design

A review of the changes since 0fe89c5: the union view, relays, the lock and exemption rules, the pairing budget, the probe queue and
exclusions. The reviewer had written none of it. It found no fork, no halt and no early reveal, and four faults, all fixed.
Every attack ran in the simulator, none on real processes. Unless stated: 120 members, 400 pairs, 100 Mbit/s, five regions, a 30 s period.

## Faults

| # | Fault | Before | After | Test in `internal/protocol/scenarios` |
|--:|---|---|---|---|
| 1 | Many light members request the seal just before a reveal | The reveal is uncounted with 60, 80 or 100 faulty members | Counted | `replyflood_test.go` |
| 2 | Empty announcements displace reveals from the relays | View 6 to 10, 3.7 to 9.1 s | View 2, 1.4 s | `relays_test.go` |
| 3 | Members await a missing commit for unequal times | View 14 to 16; 2 of 38 deadlines missed | Below view 5, none of 18, with the longest wait also cut to a quarter period | `extragrace_test.go` |
| 4 | Relays are drawn by count | 2 to 6 honest leaders fail on 5 of 6 seeds, up to 13.7 s | None fails | `relays_test.go` |

**1 and 4 have one cause: a bound that holds for a third of the members, while the budget is a third of the weight.** With uneven weights most members can be
faulty. All earlier scripts on capped links had equal weights. In 1, each peer could draw three whole seals and 80 commits. A requested seal is now
charged to the limit on entries. The simulator has one queue per uplink, so the harm on a real link with fair queueing is probably smaller.

**2.** `Spread` served the first `len(relays)` missing reveals and dropped the others, and then sent a proposal without entries. Four empty announcements
make every reveal missing, and five public faulty reveals make them more than the relays. Each leader then gets one new reveal with a high index.
Alone that fails few views, because voters fetch the block in time. Two further steps delay the fetch:

| Step | Views of 3 seeds | Price age |
|---|---|---|
| A new reveal to one voter every 32 ms; each defers its request by `Timing.Idle` | 10, 10, 6 | 4.0 to 9.1 s |
| 80 reveals requested from the leader by each faulty member | 5, 6, 6 | 3.1 to 4.2 s |
| Both | 10, 10, 6 | 3.7 to 8.6 s |

Both steps remain possible. The fixes of 2 and 4 remove the need to fetch. A cap of T/2 on the deferral was not tried: by calculation it still fails views 2 to 9.

**3.** 31 members, clocks 15 s behind, after two exclusions. A faulty member that never commits claims to be passive to 11 members, which freeze at once. With faulty `nullify`
votes they raise the view for the 10 s that the others wait, and each faulty leader then costs 2 s. The extra grace now ends once a third has announced.
The cost, argued: beyond the budget, one honest member that has the slow member's commit early ends the wait for all.

## Attacks that failed

| Attack | Result |
|---|---|
| Request reveals from one voter per view, to delay its vote | No effect: votes overtake reveals |
| Request reveals from the only holder of a frozen reveal, to delay its offer | View 2 with 39 or 110 faulty members, view 4 with 100 |
| 80 or 100 forged finalizations just before the valid one | The reveal is up to 98 ms late, and counted |
| Give the leader the notarization, and its farthest voter the nullification, so that the proposal comes T/2 late | No failed view on 6 seeds: the leader got the nullification first. By calculation it fails a view if the voter is a whole delay ahead |
| Announce every withheld reveal, while giving leaders new ones | Weaker than announcing one: the repair then spreads the new reveals |

## Read without a finding

| Subject | Conclusion |
|---|---|
| The bisection over several steps | It blames no honest member: a group is blamed unverified only if it completes an invalid sum whose other half is valid |
| `nullify` of view 0 without a certificate | Agreement uses only the locks and `lastNotarizeView`. Every member leaves view 0 with its own vote or a certificate that it forwards |
| Members of 0fe89c5 beside these | Same votes and certificates. View 1 and the election of view 2 can split, and an old relay drops its request, which costs views. The simulator cannot run both |
| Ticks without the quarter-period rule | A clock 30 s ahead ticks the next round two leads after the slowest ticks this one |
| `CatchUp` without its minimum of 2T | Changes only periods below 4.3 s, where inclusion in a round that starts as its parent is published is not promised |

Open, argued: the limit on requested entries counts entries per peer, not bytes for all. The faulty third can draw 21 Mbit/s from one member at 120 x 400,
and more than 100 Mbit/s at 300 x 400 or 120 x 4,000, while a price height lasts.

## Strictness of the tests

The changed tests and checkers of `internal/protocol` and `internal/faulttest/{sim,adversary,workload}` were compared with 0fe89c5, and the tests of the previous review with their originals.
No limit is looser. For each default simulator and replica test, the highest view was also compared between the releases: the scripts that aim at a leader still reach one.

| Test | Verdict |
|---|---|
| `TestWithheldNotarizationsCannotHaltTheChain` | Fails on 3 of 3 seeds with the old exemption rule restored |
| `TestWithheldNotarizationsCannotHaltTheChainAfterAnHonestPreviousLeader` | Passes with that rule restored. It now guards only that the incumbent keeps its role |
| `TestLateRevealsCannotFailHonestLeaders` | Fails if no relay request is sent. Its third attacked view is now the first with doubled timeouts |
| `TestEmptyAnnouncementsCannotFailHonestLeaders` | Passes if no relay request is sent, although an honest leader then fails: it asserts only 3 s, as before |
| `TestSlowPreviousLeaderLosesTheRoleOrCostsAtMostHalfAUnit` | Its workload now drops entry requests, so that a late proposal still matters |
| The test in `staletick_test.go` | Its round is no longer skipped, so it no longer reaches a pulse for an old round. `TestOldTickQuorumIsNotSampledAtOnceAfterAnEarlierAmplification` covers that rule |
| `TestSafetyPackagesImportNoClockAndNoPolicy` | Allows `cmp`, `errors`, `sync` and two safety packages, and covers two more packages |
| `slow-late-proposals.json` | Vacuous in both releases: no proposal is sent |

# Second pass

Another reviewer read the four fixes and the later changes, and attacked the larger target sizes. The pass was **not clean**: it found a missed deadline, an exclusion and
a delay. They are fixed, but a combined attack still fails honest leaders at 4,000 pairs. It found no fork, no wrong `no_price` and no early reveal. The first pass had run only 120 x 400, and all three faults need a larger size.
The tests are in `internal/faulttest/sim/scale_test.go`, behind `-long`, with one seed each.

## Faults

| # | Fault | Size, faulty members | Before | After |
|--:|---|---|---|---|
| 5 | Faulty members reveal to one honest member only, and the quorum needs it | 120 x 4,000, 39 | 8.0 s; 7 honest leaders fail | 2.3 s; 1 fails |
| | | 120 x 4,000, 99 light | **Deadline missed** | 2.9 s; 2 fail |
| 6 | Faulty members withhold 30 reveals from one voter | 120 x 4,000, 39 or 99 | 5.8 s | 1.8 s |
| 7 | Each faulty member requests the seal just before a reveal | 300 x 400, 250 light | **The reveal is uncounted** | Counted |

**5.** The holder votes only for a block with all those reveals. An offer carries 4 of them, and since entries are charged by size, a leader can request 8 more and then 4 a second.
The limit that protects the uplink thus also limited the one transfer that progress needs. A leader that was sent an offer now gets the rest of that set once outside the limit.
The cost, argued: each faulty leader can draw one block from each member, 154 ms of its uplink at 4,000 pairs.

| Attempt | 39 faulty | 99 faulty |
|---|---|---|
| Exempt the rest of the offer, and draw the attached entries at random | 3.5 s; 3 honest leaders fail | 3.5 s; 3 fail |
| Also shuffle the order in which a relay sends. Dropped | 3.5 s | 3.5 s |
| Instead, limit what a leader sends to relays to 1.5 MiB | 2.3 s; 1 fails | 2.9 s; 2 fail |

The shuffle rested on a wrong guess, that the relays' uplinks were the bottleneck. It was the leader's: 8 copies of 39 reveals are 5 MB, ahead of the proposal.
With the limit those reveals get 3 relays each, which are all faulty in 1 of 27 cases. The voters then fetch the reveal, or the next leader relays it.

**6.** 30 reveals for one voter are below the threshold for relays, but a proposal holds 4, always the same. Each holder then answered the voter's request with the same 6.
A leader now uses relays whenever a proposal cannot hold what its voter lacks, and a description that is too large carries a random part.

**7.** This is fault 1 again. Its fix left one whole seal per peer, which grows with the square of the committee: 8 MB here. With 99 faulty members the reveal counted.
A shared budget that drops requests, as for history, was rejected: faulty members could fill it just before each retry of an honest member. Requests of a seal height now
wait in one queue, which holds two per peer. The cost, argued: an honest request can wait 1 s in this attack.

## Attacks that failed

| Attack | Result |
|---|---|
| A power loss of the writer or of all honest nodes, at three steps of each vote's write, in a handover round whose faulty members withhold and delay messages at random | 149 writes up to view 3, 894 runs with 7 members: no violation |
| Random selective ticks, with each honest clock exact or 15 s off, and a bare quorum | 300 seeds of 8 rounds with 10 members: none skipped or unpriced. The test keeps 100 |
| 99 reveals trickled to a member that lacks the decided block | Price age 2.1 s |
| 38 empty announcements at 4,000 pairs | The first honest proposal is decided, in view 6 after 3.9 s |

## Read without a finding

| Subject | Conclusion |
|---|---|
| The queue of certificates | Only a needed certificate costs a pairing, and a forged one makes its sender an offender. So a valid certificate or quorum waits for one pairing per faulty member, and the queue grows only for that long |
| Incumbents | Whoever fails view 2 evicts an honest incumbent, and a faulty one follows in a third of the cases. Either costs one view per height, because later views ignore incumbents |
| Packages `signing` and `recovery` | A replayed own vote or commit cannot fake a loss: the log restores every vote of the window, and older ones are ignored |

## Open: fault 5 with empty announcements

At 120 x 4,000, every faulty member also announces an empty set, and faulty leaders are silent. Each row has 4 seeds.

| Faulty members | Before | After | Failed honest leaders after |
|---|---|---|---|
| 39 | 6.3 to 15.9 s | 3.3 to 4.6 s | 1 to 3 |
| 99 light | 10.9 s; 3 seeds miss the deadline | 4.4 to 10.6 s | 3 to 5 |

6 of these 8 runs still violate the simulator's `progress` check, which allows 2 failed honest leaders. The kept test therefore asserts only the deadline.
A longer run of faulty leaders could miss it with clocks 15 s behind. The cause, by calculation: a relay sends 8 reveals to each empty announcer, up to 1 s of its uplink,
and the timeouts of led views do not grow with the size of a reveal. Longer timeouts were not tried, because each faulty leader would cost as much more.
Serving announcers in proportion to their weight is the next thing to try.

# Third pass

A third reviewer attacked the fixes of the second pass. The pass was **not clean**: it found an exclusion at 120 x 400 and a missed deadline at 120 x 4,000, both within budget.
The exclusion is fixed, and the missed deadline is reduced without a bound. It found no fork, halt, wrong `no_price` or early reveal. Neither fault was caused by those fixes:
they had limited only one kind of reply. The tests are in `internal/protocol/scenarios/load/staterequests_test.go`, behind `-long`. Nobody has reviewed these changes.

## Faults

| # | Fault | Size, faulty members | Before | After |
|--:|---|---|---|---|
| 8 | State, recovery or sync replies queue ahead of the reveal of a member that is 160 ms from the others | 120 x 400, 99 light | **The reveal is uncounted**, with each of the three | Counted |
| 9 | The open attack of the second pass, with requests for reveals and for the state at the rate limits | 120 x 4,000, 99 light | 15.3, 23.0, 26.9 s, and **over 30 s** | 6.0, 6.9, 15.0, 6.8 s |

**8.** This is fault 1 a third time. The grace interval of a distant member leaves only `Timing.Margin`, 50 ms, for its uplink. 792 state replies delayed the reveal by 61 ms.
A recovery answer repeats the requester's own votes, so the requester chooses its size. One sync response is 1 MiB, or 84 ms, and needs only one faulty member.
State and recovery replies of a seal height now use the paced queue, and bulk sync waits from the own commit to the reveal, for half a period at most.
The cost, argued: if a seal stalls for lack of a member that is far behind, that member gets only single rounds for up to half a period.
Smaller responses were not tried: one round with its reveals still takes 16 ms, and catching up would slow down throughout a halt.
The simulator has one queue per uplink, so a real link with fair queueing probably suffers less, above all from the single sync response.

The first scripts missed it, also at 300 x 400. Their target was in an ordinary region, and their faulty members ran the honest code, which did not vote for the block without the reveal.
The test now signs those votes itself. The older tests of faults 1 and 7 still rely on the honest code.

**9.** Each member had an equal share of 8 MiB/s, so 99 light members drew 6.9 MB/s from every uplink, and 3.2 MB/s more through the own reveal in each state reply.
Without the state requests the first seed took 16.9 s, and with 39 faulty members of equal weight 6.8 s. The reveal in a state reply is now charged,
and a member below the mean weight has a share in proportion, but at least a third. That changes nothing at 120 x 400, where a reveal is one unit.

| Weights, after the fix | Seeds | Price age |
|---|--:|---|
| 99 light faulty members | 10 | 4.7 to 9.5 s, and once 14.99 s |
| 38 faulty members near the mean weight, and 61 of almost none | 6 | 6.2 to 8.7 s |
| The quorum needs honest members of almost no weight | 3 | 8.4 to 14.1 s |

**Still open:** these runs reach view 12, and 15 s is all that clocks 15 s behind leave. Another seed probably misses that deadline.
By calculation, 99 reveals get one or two relays each per view, so about four honest leaders are needed until each has had an honest relay.
Sending to heavy announcers first was rejected: it would help only in the simulator's single queue.

## Attacks that failed

| Attack | Result |
|---|---|
| Fault 9 at 120 x 400, before the fix | View 7, 4.5 s |
| `oracle-sim search` before the fixes, 4 to 13 members, 43,609 runs | No violation |
| The same with 120 members, 201 runs | One `progress` violation: 3 honest leaders fail, 2.5 s. Oversized relay requests flood every downlink, which is beyond the budget. Without them view 1 decides |

## Read without a finding

| Subject | Conclusion |
|---|---|
| The paced queue | It holds one request per member and kind, and a newer request covers the one that it replaces |
| The unsent offer | It is set once per leader and height. Fault 9's faulty leaders draw it |
| Random descriptions; the transfer time in timeouts | Neither affects what is signed. A faulty leader costs 410 ms more at 4,000 pairs |
| The override | It ignores late answers only at the height where the handshake ended. A lost vote at a later height still makes the member wait, which is safe |

# Fourth pass

A fourth reviewer attacked the fixes of the third pass. The pass was **not clean**: it found an exclusion at 300 x 400, and a stall of up to four periods at 120 x 400, both within budget.
It found no permanent halt. Those fixes cause neither fault, but the hold on bulk sync lengthens the stall. Each figure has one seed unless stated.
Both fixes landed after the last check on machines, with their tests behind `-long`. They were read by someone else, but no further pass has attacked them.

## Faults

| # | Fault | Size, faulty members | Now | With the patch |
|--:|---|---|---|---|
| 10 | The proposals of a seal height queue ahead of their leader's reveal | 300 x 400, 250 light | **The reveal is uncounted** | Counted |
| 11 | The quorum needs a member that is 20 rounds behind, and faulty members starve its bulk sync | 120 x 400, 39 | **82 s** | 4.7 s |
| | | 120 x 400, 99 light | **106 to 114 s** | 4.7 s |

**10.** This is fault 1 a fourth time, now without a request. An equivocated commit forces a led view, and each faulty member announces an empty set. The leader attaches 27 KB
of commits to each of their proposals: 7 MB, or 560 ms. A late commit puts the honest members' proposals first, so the seal is final while that queue drains.
The reveal counted at 120 x 400 with 39 or 99 faulty members, and at 300 x 400 with 99. By calculation the attack needs about 200 members, most of them faulty.
The patch divides 2 MiB among the proposals by weight. The cost, argued: a light honest voter that lacks many commits must request the seal, through the paced queue.

**11.** A missed bulk request is followed by probes, which yield one round, and the next bulk request has a longer timeout, up to 8 s. So each round takes 8 s while all bulk requests miss.
39 faulty members achieve that with one queued request each at every honest member, which serves 1 MiB/s during a round. 99 light ones need only ignore bulk requests,
because the source is drawn by count. They must answer probes, or they are not asked again. The first script missed that.
With the patch, each further round is probed at once for 8 s after a miss. The cost, argued: those rounds arrive without reveals, and from a third of the weight each, which loads a slow link.

| Stall with a member 64 rounds behind, no queued requests | Without the hold | Now | With the patch |
|---|---|---|---|
| 39 faulty members | 8.3 s | 24.5 s | 5.4 s |
| 99 light faulty members | 79 s | 121 s | 5.4 s |
| 99 that answer no probe | Not run | 25.9 s | Not run |

The stall still grows with the number of rounds, so no fix can keep it within one period for every distance.

## Attacks that failed

| Attack | Result |
|---|---|
| Faults 1 and 7, with faulty members that vote for the first honest frozen set | Counted. The tests now do so. Without pacing that of 7 fails, and that of 1 still passes |
| Fault 8 with requests for commits, alone or with a probe, a recovery request and a state request | Counted. Both cases fail without pacing |
| 99 light members fill the paced queues while the seal needs a restarting member | 4.0 s from the restart, as without requests. 3.2 s of it are `Timing.CatchUp` |
| 39 members restart 300 rounds behind at a 1 s period, without faulty members | All count again within 10 s, and within 7 s with the patches |
| Fault 9 at 300 x 400 with 250 light members | 2.7 and 5.2 s on 2 seeds |

No run of this pass had clock offsets. The slow clocks' deadline was checked as a price age below 15 s.

## Read without a finding

| Subject | Conclusion |
|---|---|
| Retransmission | The paced queue is first in, first out, with one request per member and kind, so a state reply is delayed but not starved. An own entry that the limit drops is in a later reply |
| A sync response just before the own commit | Commits overtake bulk messages, and the response ends within the grace interval of the reveal |

# Fifth pass: the whole protocol

A fifth reviewer, who had written none of it, read the whole protocol at afe7a31, and the later changes to the pacer and to catching up. The pass was **not clean**: it found two exclusions and an observer's
missed deadline, all within budget, at 120 x 4,000 with clocks 15 s off. It found no fork, halt, wrong price or early reveal, and no violation at 400 pairs.
The reviewer wrote the three fixes, and no independent pass has attacked them.

## Faults

| # | Fault | Faulty members | Before | After | Test, behind `-long` |
|--:|---|--:|---|---|---|
| 12 | Nobody tells a member that lacks the decided block of the next height | 99 | It has the round after 3.6 s, and **is uncounted** in the next | 1.2 s, counted | `laggingmember_test.go` |
| 13 | Under a flood of probes, partial blocks use up a light member's share ahead of its own probe | 116 | 4.3 s, **uncounted** | 1.5 s, counted | The same |
| 14 | Faulty members and 255 outsiders request stored rounds | 99 | An observer needs 21 s, and **misses its deadline** | 2.3 s; 8.2 s with repeated small probes | `outsiderflood_test.go` |

**12.** Since a published height answers only 2 blocks and 32 entries, a member that lacks many large reveals needs sync. `Timing.CatchUp` allows 3.2 s from publication, but sync starts only on a claim of the next height.
Members sent that with their next tick, or in answer to a state request after 4T, and 4T is 1.5 s for a member with round trips of 320 ms. Faulty members choose the pulse within the spread of the clocks,
so they start the next round 3 s after publication. The earlier scripts started it at once, where the tick is an early claim, and so did the first scripts of this pass. At 400 pairs, trickled reveals gave 3.0 s.

A publisher now sends its status to the members that have not signed the certificate. Signers hold the block, and get the decision as before. A first version did so only after an own decision,
which faulty members could bypass on paper by serving the round to all holders by sync. A status from any release is valid at any time, and changes no vote.

| Rejected on paper | Why |
|---|---|
| A status in the answer to a late request or announcement | Trickled reveals defer the requests, and a member with a finalization does not announce |
| The lagging member polls for statuses | It starts up to 1.5 s later, and uses up the limit on state replies |
| The certificate's signers count as claims | A signer that has not published answers with no round, and is then skipped for 8 s |

| `oracle-sim bench --loss 0.01 --rounds 8`, 32 rounds | Price age p50 / p99, ms: before | After | Packets per round: before | After |
|---|---|---|--:|--:|
| No faults | 558 / 569 | 559 / 569 | 477 | 516 |
| `--rotate --crashed 10 --paused 10 --slow 10 --slow-delay 300ms` | 1,108 / 1,302 | 1,103 / 1,302 | 722 | 750 |
| `--byzantine 39` | 1,845 / 3,252 | 1,978 / 2,903 | 1,488 | 1,507 |
| `--pairs 4000`, 16 rounds | 823 / 862 | 820 / 862 | 541 | 580 |

Without faults that is 2.4 kB and 2.6 ms of modeled CPU time more per member and round.

**13** needs a member of almost no weight and few honest holders: with 3 it was uncounted, and with 6 it needed 3.0 s. At the least share, 96 KiB take up to 1.7 s of a flooded uplink. The probe now goes first.
It still replaces a waiting bulk request, whose late response would otherwise be taken for the answer to a newer one. Moving all history forward was rejected: a stale bulk request would block the next round's reveals.
The first floods were too weak, because 2 heavy faulty members sent fewer probes than their shares allowed. **There is no proven bound:** the slowest of 12 runs with 2 to 6 holders took 2.5 s, against about 3.5 s allowed.
By calculation, partial blocks that were served before the probe arrived still count against the share.

**14.** The outsiders now divide 1/8, and timely members keep 41%. That alone was rejected: with 2 holders it turned 3.1 s of fault 13 into 4.0 s and an exclusion. After the fix of 13, both shares give 2.5 s.
By calculation, 117 faulty members could delay the observer by 13 s, and twice as long at 8,000 pairs. Outsiders with 256 addresses can still take its connection, so its deadline has no guarantee against them.

## Attacks that failed

| Attack | Result |
|---|---|
| 3 heavy and 18 nearly weightless honest members at 4,000 pairs, with one holder, requests, false relay requests and outsiders. After the fixes, 16 seeds | 3.5 to 8.8 s of the 15 s that slow clocks leave, up to view 9 |
| 1 to 77 members lack the block, and the next round starts at once, with floods, at 400 and 4,000 pairs | Counted |
| The second of two rounds that follow back to back, with 2 holders | Up to 8 s, because both have an open bulk request. That round is early, so it meets its deadline |
| `oracle-sim run`, 35,000 seeds from 93100000 and 93200000, before the fixes | No violation |
| `oracle-sim search` before the fixes: 57,906 runs with 4 to 13 members, and 638 at 31 x 4,000 | No violation. So the search does not reach faults 12 to 14 |
| After the fixes: 14,000 seeds from 93300000 and 93400000, 16,878 runs of the search, and the simulator's tests with `-long` | No violation |

## Read without a finding

None of these has a new test.

| Subject | Conclusion |
|---|---|
| Announced sets without an extra grace | Members with different exclusion histories differ only in when they freeze. Either set contains that of a timely announcer. A price height has no extra grace, but its announcers wait for enough reveals whatever their connections |
| The progress argument | Steps 1 to 4 match `CanNotarize`, `releaseLock`, `canFinalize` and `proposeIfDue`. A vote without a proposal is cast 5T/4 after a notarization, when an honest leader's other proposal has arrived |
| Rejoining beside a lagging member | It becomes passive only once an honest member is three heights ahead, which is after the next seal |
| Loading earlier committees; inherited late views | Neither affects a vote. An inherited count can remove a new incumbent after one late view, which costs a draw |
| A pulse that expires with its parent | Only after a gap, or a parent that a quorum's clocks find over a period late. Members that publish on both sides of the limit can still split that round's commits |
| Asking a fast peer again | By calculation, faulty members that alternate fast responses and misses allow about 4 rounds a second, like probes over long links |
| An extra grace of a quarter period beside the slowest attack at 4,000 pairs | 7.5 s and 8.8 s exceed what slow clocks leave. It needs two earlier rounds beyond the budget, and was not run |

`docs/reference/tuning.md` was wrong on four details, which are corrected: the wait after a round is 12T and at most an eighth of the period, a voter does not nullify before a quorum has voted,
a nominee needs more than W/3, and an inherited count can remove an incumbent sooner.

# Sixth pass: the fixes of the fifth, and committee changes

A sixth reviewer, who had written none of it, attacked e596677. The pass was **not clean**: it found exclusions within budget during a committee change, with one cause, at 120 x 4,000 and 300 x 400 on 100 Mbit/s with clocks 15 s off.
It found no fork, halt, missed deadline or early reveal. The reviewer wrote the fix, and no independent pass has attacked it. The same exclusion remains at 8,000 pairs.

## Faults

| # | Fault | Before | After | Test in `committeechange_test.go`, behind `-long` |
|--:|---|---|---|---|
| 15 | The attack of fault 13, while a change of one weight is pending | The light member has the round after 4.5 s, and **is uncounted** in the next | 3.3 s, counted | `...WhileAChangeIsPending` |
| 16 | A handover adds a light member. The 232 faulty members of both committees and 255 outsiders send probes | 6.3 s, **uncounted** in its first round | 4.3 s, counted | `TestLightNewMember...` |

`Timing.CatchUp` was 12T whatever the size of the round, but a response takes its size times twice the member count at the least share. A committee change worsens both factors:

- The response carries a document of 66 kB beside the round's 80 kB, and the server charged two documents for it. A header names a next or a pending committee, never both, so only a repair is now charged for two.
- The other committee's members get the least share each, on top of the others' shares. Timely members keep 41.7% without them, and 32.1% beside 120 (`TestTimelyMembersKeepTheDocumentedShare`). The manual promised 40% in all cases.

The smaller charge alone leaves 4.3 s against about 3.6 s allowed. So the wait after a round now adds the time of that response at the least share, beyond the second that it already had,
up to a quarter period in all: 6.5 s at 120 x 4,000, 6.6 s at 300 x 400, and no change at 120 x 400.
A first version added 8 reveal transfer times. It ignored that a document grows with its members, and at 300 x 400 the attack of fault 16 took 5.0 s and still excluded the member.
It is counted now. That run takes 3 minutes, so `TestCatchUpTimeGrowsOnlyForLargeRounds` checks the wait instead.

**Argument.** The wait only postpones a seal's freeze and slow path, so agreement and inclusion are unaffected, also beside members of 0fe89c5, which freeze earlier.
Faulty members can withhold a commit or a certificate, which delays a round that starts back to back by 3.3 s more. With clocks 15 s off, that wait ends before the slowest clock's sample time if the parent met its deadline.

| Rejected on paper | Why |
|---|---|
| Probes without documents | A node that has missed the pending rounds cannot verify the handover without one |
| The first probe for the newest round is urgent | 232 faulty members can send theirs together, which takes 3 s and competes with proposals |
| A longer wait only during a change | One more case, and the members of an approved committee take their shares before any header names it |

**There is still no proven bound.** At 8,000 pairs the attack of fault 16 takes 7.5 s, and the member is uncounted. A next committee with many more members also takes more of the uplink, by calculation.

## Attacks that failed

These ran after the first version of the fix, and are not kept, because each costs about 10 s or more of CPU time.

| Attack | Result |
|---|---|
| A signer of the certificate has only faulty aggregators, which show it to everyone else | It has the round after 0.8 s without a status, and is counted. `canFinalize` requires the block, so a signer lacks only the certificate |
| The light member is in both committees and lacks the handover round's reveals, with 3 start times of the flood | 4.7 to 4.8 s, counted |
| Fault 16 at 400 pairs; with a change from 4,000 pairs to 400 | 1.3 s; 4.3 s. Counted |
| 2,400 outages of 10 members that end at any phase, with clocks up to 15 s off, selective faulty ticks and selective commits | No violation |
| An outage at 120 x 4,000, after which 39 faulty members send only statuses | No violation |
| The only honest holder has an open bulk request, so that no probe follows for 8 s | Impossible: timely holders have more than W/3, and a committee with such a member is invalid |

Six mutations of the rule that skips the union view each fail `history_test.go`: a threshold of 4 or 6, a penalty of 2, either height instead of both, counting while skipping, and no reset.
The test is as strict about the new rule as it was about the old one. Asking a fast peer again, and omitting transcripts, were read without a finding: a fast peer that stops answering costs one timeout, like a random one.

# Seventh pass: the scheduler's shares

A seventh reviewer, who had written none of it, attacked 8ddf437 in a short pass. The pass was **not clean**: it found a missed deadline and an exclusion within budget, with one cause,
on 100 Mbit/s with clocks 15 s off. The exclusion occurs at 120 x 400. No run forked or halted.

## Faults

The scheduler sends the transfer with the earliest virtual end, also if its virtual start is in the future. While 97 light faulty members each have a large request waiting, a light honest member
that fetches the faulty reveals is served far ahead of its share. The faulty members then send small requests. All of those precede the member's next transfer, even an urgent one, until they have been served as much.

Both attacks have 120 members: the light member of weight 50, 2 honest holders of 99,960, 97 faulty members of 1 and 20 of 4,993. One-way delays are 10 ms. The faulty members appear distant to the light member,
and send it nothing from the price height of round 2 on. At the first reveal, the 97 request round 1 with its transcript from each holder.

| # | Further parameters | Result | With the trial fix | Test in `sharedebt_test.go`, behind `-long` |
|--:|---|---|---|---|
| 17 | 4,000 pairs, all clocks 15 s behind, no faulty vote. From 850 ms on, each faulty member requests all reveals every second | The round takes 24 s of the 15 s left, and **misses its deadline** | 1.9 s | `TestLargeThenSmallRequestsCannotCauseAMissedDeadline` |
| 18 | 400 pairs, and a pending committee with 117 other faulty members. From 210 ms on, they all probe every 40 ms, and 255 outsiders once. One reveal is 230 ms late. Faulty ticks and one clock 15 s ahead start round 3 at once | The light member has round 2 after 4.8 s, and **is uncounted** in round 3 | 1.3 s, counted | `TestLargeThenSmallRequestsCannotExcludeALightMember` |

| Variation, without the fix | Result |
|---|---|
| 17 with small requests from 700, 780, 820, 860, 868 ms | 1.6, 11.7, 18.7, 23.7, 25.2 s. From 880 ms the member has every reveal: 1.1 s |
| 17 with two more seeds; with 3, 6 and 20 holders; at 2,000 pairs | 23.8 s each; 20.1, 14.6 and 1.7 s; 11.3 s. At most 4 start times each, so these are no maxima |
| 18 with 3 holders | 5.7 s, uncounted |
| 18 without a committee change, at 400, 600 and 1,000 pairs | 2.8 s, counted; 4.6 and 6.6 s, uncounted |
| 17 and 18 without the large requests | At most 1.4 s; 0.04 s, counted |

**Trial fix.** Only a transfer whose virtual start has been reached is eligible (WF2Q), so no peer gets more than one transfer ahead. The reviewer wrote it, and nobody has attacked it.
With it, the simulator's 108 tests pass with `-long`. Ten variations of 17 take 1.5 to 4.9 s, and five of 18 count the member. Fault 16 still takes 4.3 s.
In `oracle-sim bench --loss 0.01 --rounds 8`, the price age p50 / p99 is then 559 / 569 ms; with `--byzantine 39`, 2302.2 / 3356.0 ms, against 2283.8 / 3295.4 ms without the fix.
Forgiving a peer's lead instead also stopped both attacks, but fails `TestTransfersArePacedAndSharedByWeight`.

`revealAttack.repeatRequests` stops once any node has the round, also a faulty one. The same condition hid fault 17 in the first runs of this pass, where the faulty members published among themselves.

## Attacks that failed

| Attack | Result |
|---|---|
| The longer wait, a withheld commit and the attack on 18 light voters at 4,000 pairs, with one clock 15 s behind, right or 15 s ahead, and the others behind | Stored 10.8, 25.8 and 33.6 s before the deadline. The wait adds only to a round that starts early |
| Probes during a change from 120 members to 30 or 50, or from 30 to 120, at 4,000 pairs; from 400 pairs to 4,000 | The light member has the round after 2.6, 3.0, 2.2 and 0.9 s, and is counted. One start time each. The first has a thin margin, because the wait uses only the new member count |
| The lower charge for documents (read, not run) | `scheduleCommittee` sets a next or a pending committee, never both, and a longer response counts its earlier documents against `targetSize` |

Not tried: 300 members, packet loss, equal weights, and the generated search.

The trial fix is adopted. A second person has read it, and it still needs an attack by a fresh reviewer.
