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
| `TestIncumbentsAfterADecision` | **Looser by design:** a late leader is removed after two or three late views. New tests cover that |
| `requireFirstHonestLeader` | It passed without any proposal. Restored |
| `TestSlowIncumbentLosesTheRoleOrCostsAtMostHalfAUnit` | Also drops forwarded commits. It fails if late incumbents are never removed |
| `TestPacedRequestsWaitInOrderAndOncePerPeer`, deleted | Its queue is gone; `scheduler_test.go` covers the successor |
| `TestMemberIsServedBeforeOutsidersWithNewKeys`, `TestProbeWaitsOnlyForOneProbeOfEachOtherMember`, `TestEachOfManyMissingRevealsHasEightRelays`, `TestRelayServesOneBoundedRequestOfTheLeaderPerView`, `TestLeaderGetsTheRestOfAnOfferOnceAheadOfOtherRequests` | The same properties, through the scheduler |
| `TestRepliesAreLimitedByKind`, `TestRequestsOfManyLightMembersCannotExcludeAReveal`, the two tests moved to `largereveals_test.go` | Stricter: fewer replies, more requests, and the simulator's checks with slow clocks |
| The simulator's `SlowLinks` | A backlog drains at the restored rate. That is a milder workload, and no limit changed |
