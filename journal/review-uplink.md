# Review of the scheduler and the leader rules

A review of [the uplink's scheduler](uplink.md), relays and rejoining, and of [the changes to leaders](leaders-under-attack.md), since a0a1f7a. The reviewer had written none of it.
The pass was **not clean**. It found an exclusion at 120 x 400 and four delays, which are fixed, and two delays that remain. It found no fork and no halt.
The reviewer wrote the fixes of faults 1, 2, 4 and 6, and no independent pass has attacked them.

Every attack ran in the simulator. Unless stated: 120 members, 100 Mbit/s, five regions, a 30 s period, one seed. Price ages leave out a clock offset of 15 s.

## Faults

| # | Fault | Size, faulty members | Before | After | Test |
|--:|---|---|---|---|---|
| 1 | Sync responses are larger than their charge | 400 pairs, 39 or 99; 10 pairs, 39 | **The reveal is uncounted** | Counted | `sim/probeflood_test.go` |
| 2 | A peer's debt outlasts an idle uplink | The scheduler alone, 39 | A proposal waits 3.5 s | Under 10 ms | `peers/idle_test.go` |
| 3 | With the union view skipped, late freezes fail the honest incumbent | 31 members, 10; 4 seeds | Most seal heights fail view 2 | None | `sim/skippedunion_test.go` |
| 4 | Urgent copies for empty announcers outlast the decision | 4,000 pairs, 99; 6 seeds | An observer is up to 9.3 s late; 13.6 s | 2.5 s late; 7.1 s | `sim/follower_test.go` |
| 6 | All outsiders divide one minimum share | 400 pairs, 99, and 255 outsiders | An observer needs 13.5 s, against 1.0 s at a0a1f7a | 2.9 s | `sim/outsiderflood_test.go` |

**1** is the fault of the earlier passes once more: a reply queues ahead of a reveal. The driver builds a sync response after the scheduler has charged an estimate, which left out
committee documents, commits and salts. A document has 22 KB beside a round of 8.5 KB, so a flood of probes released about three times the rate. The first script used repair probes and missed it,
because the simulator stores no genesis committee. The charge now includes the largest known documents for repairs and for rounds up to the last change. Later rounds keep the smaller charge, so a probe near the tip costs no more.
Charging the actual size would be exact, but needs a report from the driver. The bound can still be too low for a larger committee or catalog that the node has not loaded since its start.

**2.** Virtual time advances only with transfers. The debts now end with each busy period. During one unbroken flood they remain, by calculation for 3.5 s after 1 MiB at the mean weight. That costs a view only if the sender leads.

**3** was found before the skip landed, and its author fixed it. The reviewer read the fix and ran the test.

**4.** The urgent bytes were bounded, but by 99 announcers x 99 reveals x 16 KB, or 14 s of an uplink. It needs a faulty leader that makes every honest member a relay: otherwise the honest leader's idle uplink answers the probe.
The copies now lose their urgency at the decision. Dropping them was rejected on paper, because slower voters still need theirs.

**6.** The outsiders now divide 1/32, and none gets more than the lightest member. A larger part would let keys that cost nothing slow the members' catch-up.
The first script missed it: a request for the new height replaced the stream of the old one, which ended the flood.

## Open

| # | Attack | Result |
|--:|---|---|
| 5 | The quorum needs 18 honest members of almost no weight, beside 3 heavy ones. 99 faulty members reveal to one holder, announce empty sets and request everything | At 4,000 pairs, up to 6 honest leaders fail, against a limit of 2: 7.4 to 11.1 s on 13 runs. No deadline was missed |
| 7 | The quorum needs a member of almost no weight that is 4 rounds behind, while 99 faulty members request the published reveals | 5.5 s at 400 pairs, and 14.3 s at 4,000, where each further round takes about 3 s |

Those figures have a minimum share of an eighth of the mean. The author then raised it to a half, and the reviewer ran every script again:

| # | With half the mean share |
|--:|---|
| 5 | With 15 heavy and 84 light faulty members, 1, 1, 2 and 3 honest leaders fail on 4 seeds: 3.8 to 9.8 s. So the limit of 2 still fails. With equal honest weights none fails |
| 7 | 4.6 s at 400 pairs, and 7.3 s at 4,000 |
| 1, 3, 4, 6 | The tests pass. The observer of 6 needs 3.5 s |

One variant missed every deadline, but its faulty weight was exactly a third. `TestLargeRevealsReachManyLightVoters` keeps 5 with equal faulty weights, which passes now. The script of 7 is not kept.

Argued, and not run:

- Faulty members can now keep every uplink at 88 Mbit/s at all times, with requests for the last round. At a0a1f7a one budget limited that. It is bounded, but costs traffic.
- With 256 outsiders and such a flood, an observer needs about 30 s for a round of 4,000 pairs. That many outsiders can also take its connection.
- A response of 1 MiB can start just before the own commit. The simulator lets the commit overtake it; a real link with one queue may not.

## Attacks that failed

| Attack | Result |
|---|---|
| Faulty commits go to one holder, which now streams them without a count limit | 1.3 s at 120 members, and 2.0 s at 300 with 99 or 250 faulty. No connection closed at a limit |
| Plain probes at 40 a second from each faulty member | Counted |
| `oracle-sim search` after fixes 1 to 4, 4 to 13 members, 7,635 runs | No violation |

## Read without a finding

| Subject | Conclusion |
|---|---|
| The vote without a proposal, the early repeat, the longer wait | Each vote passes `CanNotarize`. The vote differs from an honest proposal only until that leader's successor has the notarization |
| Forwarding | It only adds entries, within the size of an offer and a third of the frame burst |
| Incumbents | Differing histories cost view 2 only |
| Rejoining | Only a third of the weight makes a member passive, and for 8T after it has caught up |
| Members of 0fe89c5 | They look up a requested block before they charge a limit, so reports of holdings cost them nothing. The simulator cannot run both versions |

## Strictness of the tests

| Test | Verdict |
|---|---|
| `TestSyncRepliesArePacedBySize` | **Looser by design:** 11 MB/s at all times, against 1 MiB/s during a round. That margin had hidden fault 1 |
| `TestRequestedRevealsAreLimitedByCountAndBySize`, deleted | **Looser by design:** its successor allows each entry once per 4T, which permits the flood of 6 and 7 |
| `TestPreviousLeadersAfterADecision` | **Looser by design:** a late leader is removed after two or three late views. New tests cover that |
| `requireFirstHonestLeader` | It passed without any proposal. Restored |
| `TestSlowPreviousLeaderLosesTheRoleOrCostsAtMostHalfAUnit` | Also drops forwarded commits. It fails if late incumbents are never removed |
| `TestPacedRequestsWaitInOrderAndOncePerPeer`, deleted | Its queue is gone; `scheduler_test.go` covers the successor |
| `TestMemberIsServedBeforeNonMembersWithNewKeys`, `TestProbeWaitsOnlyForOneProbeOfEachOtherMember`, `TestEachOfManyMissingRevealsHasEightRelays`, `TestRelayServesOneBoundedRequestOfTheLeaderPerView`, `TestLeaderGetsTheRestOfAnOfferOnceAheadOfOtherRequests` | The same properties, through the scheduler |
| `TestRepliesAreLimitedByKind`, `TestRequestsOfManyLightMembersCannotExcludeAReveal`, the two tests moved to `largereveals_test.go` | Stricter: fewer replies, more requests, and the simulator's checks with slow clocks |
| The simulator's `SlowLinks` | A backlog drains at the restored rate. That is a milder workload, and no limit changed |

# Second pass

Another reviewer, who had written none of it, took the open items and attacked the fixes above. The pass found **no fork, halt, missed deadline or exclusion**.
It fixed the faults below, and no independent pass has attacked those fixes. Item 5 remains.

## Faults

| # | Fault | Fix | Test |
|--:|---|---|---|
| 8 | Time and reconnects renewed the entries of a published height. Block requests were a second path: 2 a second of 96 KiB, or 19 MB/s for 99 members | Outside the round in progress, a member gets 2 blocks, and 32 entries within 96 KiB, per height. Publication cuts the waiting streams to the same limit | `broadcast/latereplies_test.go`, `sim/idleload_test.go` |
| 9 | A repair request above the tip was charged for two documents and was no repeat, so it could fill the scheduler without any traffic | An empty response is charged as empty | `blocksync/estimate_test.go` |
| 10 | A request for an odd height drew each new round a second time | The served height starts at the round that is returned | The same |
| 11 | A round just below its estimate let `Answer` add one round more than was charged | The charge is the target size and one round, and the job carries that target | The same |
| 12 | After a restart, a member loaded no committee older than its last 120 rounds, and charged their rounds too little | It loads the whole chain of committees, as other nodes did | `replica/history_test.go` |
| 13 | Two faulty incumbents that were absent in turn reset the count of late views, and could be late in every view | A new first incumbent inherits the count | `pacemaker/incumbents_test.go` |

Faults 9 to 11 were found by reading, and their tests were not run against the old code. Those of 8, 12 and 13 fail without the fix. Fault 13 was shown on the pacemaker alone.

**8.** One copy per connection was rejected on paper: that is still 17 s of an uplink per round at 4,000 pairs. The limit holds only where sync can serve the requester, so a round in progress still recovers from any loss.
The new tests allow in a minute with reconnects what the deleted test allowed at once: 32 reveals of 400 pairs, and 2 instead of 10 of 8,192. Within a round, the limit remains one copy per connection and 4T.

| Measure | Before | After |
|---|---|---|
| The observer of fault 6 | 3.5 s | 1.0 s |
| A member that the quorum does not need lacks 39 or 99 reveals of 4,000 pairs, and now syncs the round | 0.9 and 2.2 s | **2.2 and 2.7 s** |
| The same at 400 pairs | 0.5 s | 0.5 s |
| A needed member catches up beside bulk requests, 39 faulty | 4.1 s | 4.2 s |
| `oracle-sim bench --loss 0.01 --rounds 8`, p50 / p99 in ms: rotating faults | 1,273 / 1,336 | 1,273 / 1,336 |
| 39 Byzantine | 2,014 / 3,348 | 1,845 / 3,252 |
| `slow-downlink-burst` | 2,105 / 3,735 | 2,105 / 3,735 |

The bench rows have 32 rounds each, and precede the fix of 13. They show only that there is no large change.

**12.** Charging the actual size needs a report from the driver, after the backlog has formed. If a stored document is unreadable, the committees before it are still unknown.

## What a peer can still draw

By reading. All of it is paced, and goes by the peer's share.

| Path | Bound |
|---|---|
| Each new round with its reveals | Once, or up to 8 times from a peer that lets rounds accumulate. One copy for each of 99 members takes 1.8 s at 400 pairs, and 17 s at 4,000 |
| Stored history | As above, and again each hour after a reconnect, or under each new outsider key. **With a long history that still fills an idle uplink.** Only a rate limit on every catch-up would end it |
| Requests above the tip | 1 KiB of the scheduler per frame, and almost no traffic |
| State, recovery and documents | About 3 KB/s |

## Item 5

The 3 heavy honest members have weight 39,951 each, the 15 heavy faulty ones 3,990, and all others 1. The script is otherwise that of `TestLargeRevealsReachManyLightVoters`. A first attempt had 40,000, which made the light voters unnecessary.

| Seeds 0 to 13 | Runs with more than 2 failed honest leaders | Most failed leaders | Slowest round |
|---|--:|--:|--:|
| As it is | 3 | 4 | 8.1 s |
| Twice the transfer time in each view | 1 | 3 | 10.1 s |

The longer timeout was rejected: it misses the target too, and each faulty leader costs 0.4 s more. Three uplinks must send 160 MB, which takes 4.8 s.
Drawing relays by the scheduler's shares was rejected on paper, because 48% of the draws would be faulty.

## Attacks that failed

| Subject | Attack | Result |
|---|---|---|
| Rejoining | A needed member restarts 3 rounds behind at 11 times around a round, while the faulty members claim to vote | At most 4.1 s, and counted in the next round. `sim/rejoin_test.go` fails with a longer passive interval |
| `getCollectionEnd` | A fast clock and selective announcements start the leader's slow path early, while 5 members freeze late | No honest leader fails. `sim/earlyslowpath_test.go` fails without the collection interval |
| `startBusyPeriod`, the shares | Read only: new keys, disconnects with a waiting transfer, and a reset from within a transfer | A reset needs an idle uplink. A lagging virtual time favors every newly waiting peer alike |
| `EndUrgency` | Read, and its test rerun | Publication now also bounds the copies that remain |
| `oracle-sim search`, 4 to 13 members | 2,623 runs after all fixes | No violation |

`TestSlowPreviousLeaderLosesTheRoleOrCostsAtMostHalfAUnit` is as strict as before. Its changed fixture only removes a path that helps the voter, and it passes with the earlier fixture too.
