# Review of the vote routing and of the announced sets

A reviewer who wrote neither change tried to break [votes through aggregators](slow-path-packets.md) and [taking the announced sets](union-view.md#members-that-freeze-late), at ef8930c.
Within budget it found no fork, early reveal, halt, exclusion, missed deadline or unbounded work. It found one fault beyond the budget, which broke a stated bound.

## The fault

A slow honest member may be left out, and so cause `no_price`, in at most two rounds of 120. The extra grace gives that bound, and a member applies it only to members that it awaits.
One honest member without a connection to the slow one therefore freezes and announces without it. With the faulty members that made a third, and all others took those sets in spite of their extra grace.
**12 of 12 rounds had no price** in `TestDisconnectedAnnouncerDoesNotEndTheExtraGraceOfTheOthers`. The change's argument had assumed that every honest member awaits the slow one.

A member now takes the announced sets only while it has no extra grace. That is the rule from before the change, for the 120 rounds after an exclusion, so its arguments apply unchanged.
Within budget there is no exclusion, and the gain for late freezers stays.

## Announced sets

| Suspicion | Argument | Test |
|---|---|---|
| Faulty announcers choose the set | They have less than a third | `TestFaultyAnnouncersAloneExcludeNobody`, which fails with a lower threshold |
| The first honest announcer lacks a timely entry | If it completes a third, it is timely itself, and has waited | `TestEarlyAnnouncerExcludesNoTimelyMember`, with clocks up to 15 s off |
| Equivocated commits | The union is a set of members. Each member builds it from its own first commits, as view 1 does | The same test |
| A restarted or reconnected announcer | Until it has its connections, it counts against the budget | `TestRestartedAnnouncerExcludesNoTimelyMember`, 16 cases |
| Fast finality | It needs one logged set per member, not that the set is the whole pool | Argument only |
| The cutoff | The union contains an honest set, which had enough reveals or had reached the cutoff | Argument only |

Just beyond the budget, inclusion is weaker than before: faulty members and one honest member that lacks an entry can leave it out, although members that have not frozen hold it.
Before, honest members of over a third had to lack it. If that costs most prices, the extra grace starts, and the rule is off.

## Routing

Faulty aggregators can withhold the notarization and the finalization of views 0 and 1 from any member that has no honest aggregator. They forward no nullification.

- Every honest member leaves view 0. Each other one sends it a vote or a notarization with the announcement, or has decided on the fast path and answers the announcement.
- View 1 ends at a fixed time. A member without its notarization then votes directly, and each holder answers. So all enter view 2 within one round trip of that time.
- A member without the price height's decision casts a direct vote in view 1 or 2, and gets the decision in reply. A seal's decision goes to everyone.
- The shares of a partial quorum enter no tally. A valid sum is a new certificate, and an invalid one ends the repair for the height.

| Test | Cases | Result |
|---|---|---|
| `TestFaultyAggregatorsFailNoHonestLeader` | 4 heavy aggregators show a certificate to 0 to 24 of 25 honest members, with clocks up to 15 s off: 100 runs with `-long` | No failed honest leader |
| `TestRestartDuringAWithheldCertificateLosesNoRound` | The only holder restarts, or a member without it: 72 runs with `-long` | Each round within a quarter of the period |
| `TestForgedPartialQuorumsCostOnePairingPerHeight` | 4 forgeries for each honest vote | One invalid sum per height, and no offender. Fails without `hasFailed` |
| `oracle-sim run --first 7100000 --seeds 1500` | Generated faults, 722 seeds with Byzantine members | No violation |

My first script sent the faulty entries to half of the members. The others fetched them within the grace interval, so nothing was disputed.

## With members on 0fe89c5

A temporary copy of the simulator ran the protocol packages of 0fe89c5 beside the present ones, with the present `wire` and `chain`. An old member there ignores `partial_quorum`.
A quarter, half or three quarters of the nodes were old, or all were until they restarted. Each mix ran 800 generated seeds from 7200000, and 28 of the attacks above, without a violation.
The slowest round under the faulty aggregators took 2.4 s, with a quarter of old members. `make upgrade-from-0fe89c5` passes too.

## Changed tests

| Test | Change | Check |
|---|---|---|
| `TestLateFreezesCannotFailAnHonestPreviousLeader` | A false announcement in its script | All 4 seeds fail if `getCollectionEnd` does not wait for late freezers |
| `TestLeaderBehaviorsChangeTheProposals` | Drops packets, so that faulty members lead | Same assertions |
| `TestDisputeSendsTheFirstVoteOfOneHeightToEveryMember` | Renamed | Same body |
| `signing`: `height_test.go`, `log_test.go` | The argument of `Freeze`, and one more assertion | Fails without the check that the pool has the members |
| `TestRoundAfterTheNextIsTickedOnlyByTheClocksOfAQuorum`, `deliverTicks` | `ClockLag` replaces `WallTimeMs` | Same expected ticks. Fails without `limitToQuorum`, and without the cap on the lag |
