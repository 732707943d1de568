# Leaders under attack

T is the unit (270 ms), and Δ the longest one-way delay (112 ms). Cells are p50 / p99 in ms. A **failure** is a view 2 that was nullified.

## Problem

A Byzantine third on 100 Mbit/s gave 2,468 / 3,298 on machines, against a target of 2,500 at p99. With rotating faults the simulator gave a p99 of 3,715
against 3,000, and a maximum of 7,993. measurements.md blamed faulty leaders. That was wrong for most of the slow rounds.

## Method

Designs were compared with `oracle-sim bench --members 60 --packet-cost 200us --pairs 20 --loss 0.01` and these flags:

| Workload | Flags |
|---|---|
| Scripted | `--byzantine 19 --period 4s --jitter 20ms`. Its jitter and CPU load are harsher than the machines' |
| One holder | `--byzantine 19 --attack slow-entries-with-one-holder.json` |
| Rotating | `--uneven --absent 2 --rotate --slow-delay 50ms --slow-delay-range 450ms --slow-mbit 0 --paused 5 --slow 3 --crashed 1 --byzantine 9 --attack slow-late-proposals.json` |

Runs have 50 to 400 rounds, so p99 is one of the slowest few rounds, and the count of failures says more. Failures come in clusters, and differ by a factor of 5 between seeds.
Other changes to the transport and to the routing of votes landed between some rows. Each comparison within a row is on one commit.

## The round of 7,993 ms

Six of its seven late nodes were on the slow links of that round, and do not count. Node 92 got no reveal for 6 s, while one sync response reached it every 67 ms: 8 KB at 1 Mbit/s.
They answered its requests of the previous round, 30 s earlier. The simulator had fixed each queued message's arrival at the rate of a fault that ended after 12 s.
A backlog now drains at the restored rate. The size of that backlog is real: a member on 1 Mbit/s requested a round from nearly every peer.

## Why honest leaders failed

### 1. Split nominations after a late view

The histories of the 300 rounds on machines give each member's time from the start of a led view to the decision: 363 ms at p50, 472 at p97. The limit for keeping the role was 472.
So a view was often late at only some members, which then nominated another leader. Of the 6 failures that ran to the view's full length at a price height, 4 directly followed such a partial demotion, at 24 to 53 of 70 members.

Those times, replayed under other rules:

| An incumbent is removed | Heights at which 10 or more members remove it |
|---|--:|
| After one view over 7T/4 | 23 |
| After one over 2T | 3 |
| After the second within about 4 views; 8 views | 3; 6 |
| **After the third; a late view counts 4, and a timely one -1** | **0** |

A longer limit would let a faulty incumbent be slower in every view. The counter lets it be late in a fifth of them.
Scripted, 50 rounds: 16 failures and 2,657 / 5,420 before, 3 and 2,543 / 3,869 after.

My first version still refused a new leader whose first view was late. That kept the split in the very heights that follow a failure: 15 failures in 360 rounds, against 2 once
such a leader is kept with one late view charged.

### 2. A lost offer

Most remaining failures had one honest member that refused the proposal, because only it had frozen some entry, and its offer to the leader was lost. No stored attack aimed at that.
`slow-entries-with-one-holder.json` does: each faulty entry goes to another single honest member. With 1% loss it is much slower than any attack that the search had found.

| One holder | Failures | |
|---|---|---|
| Before | 26 in 80 rounds | 2,483 / 5,187 |
| The leader of view 3, which gets offers too, forwards them | 13 in 80 | 2,469 / 3,714 |
| The leaders of views 3 and 4 do; with the skip below | 9 in 80, against 22 | 2,179 / 4,068 |
| 4 privately drawn members do | 0 in 100 | 2,476 / 2,577 |
| The 4 nearest members do; with the skip | 1 in 100 | 2,215 / 2,811. Rejected: faulty members can claim to be nearest |
| **6 privately drawn members do** | 1 in 300, a faulty first draw | 2,458 / 2,596 |

Common forwarders are faulty for every holder at once. A member forwards nothing if the leader lacks more than one offer holds, so forwarding adds no load that offers could not cause.
Benign mixed faults are unchanged over 400 rounds: 1,281 / 1,599 before, 1,280 / 1,591 with forwarding and the skip, at the same CPU time.

Forwarding made `slow-late-proposals` 100 ms slower at 120 x 400 (p50 2,471 to 2,574). I expected a full downlink. The cause was that the union now got notarized, just after the members had nullified it,
and the leader waited for a finalization. **A leader that has nullified that view now repeats the block at once**: 2,437.

### 3. No election after a notarization

A member that finalizes view 1 casts no `nullify`, and so no nomination. If the finalization failed, members followed their own nominees.
**They now vote for the notarized block without a proposal**, T/2 after the view's start. Scripted, 400 rounds: 10 failures before, 5 after.

### 4. A lost proposal

A member that saw a third vote, and was still fetching the block, nullified at T. **It now waits until 7T/4.** By itself this showed no gain above the noise: 15 failures in 360 rounds, against 13 in 180.
A first version gave such a member no timeout at all until a quorum had voted. Views then stalled for a second, because the quorum needed that member.
Dropping the wait after a quorum for a fixed 7T/4 gave 8 failures against 14 in 200 rounds, and a higher p99. It was not adopted.

## The median: skipping the union view

After 3 of about 8 rounds have needed a leader at both heights, members nullify view 1 as soon as the first candidate has announced. The nullification then overlaps the leader's collection.
That needs no new kind of view, and members that disagree follow the third that nullifies. The skip ends at a multiple of 1,024 heights, the same for all, because a member cannot tell whether the union would succeed.

| 300 rounds | Without | With |
|---|---|---|
| One holder | 2,458 / 2,596 | 2,140 / 2,483 |
| Rotating | 2,282 / 2,803 | 2,175 / 2,621 |

Nullifying at a fixed 11T/16 instead gave a p50 of 2,226 against 2,159.

A review broke that version. The end of view 1 had also given the leader time for members that freeze 110 ms late, which a forged round trip causes. The leader now counts its T from the latest possible freeze.
That takes back about 120 ms per round in the scripted attack, and nothing where all members freeze late. My first repair counted from the leader's own grace interval, which a lost tick delays: 20 failures in 300 scripted rounds.
Bounded by the start of the slow path, it gave 7 in 360.

**The threshold cannot keep an adversary below 1% of the rounds.** On machines, benign mixed faults needed two leaders in 3 of 300 rounds (in simulation, in none of 2,200). A threshold that low would keep that network skipping,
at an estimated 200 ms per split height. So an adversary that attacks every ninth round gets the old price age in those. What it loses is the coincidence of that with a failure.

## Results

120 members, 400 pairs and 100 Mbit/s, with the commands of docs/performance.md, at 64cebe0. No run missed a deadline, skipped a round or left out a timely report.

| 300 rounds; p50 / p99 / maximum | Before | After | Failures |
|---|---|---|--:|
| `slow-entries-and-announcements` | 2,473 / 2,824 / 2,938 | 2,181 / 2,538 / 3,120 | 2 |
| `slow-entries-with-one-holder`, 2 runs of 150 | 2,495 / 4,287 / 4,316, with 25 failures in 60 rounds | 2,180 / 2,903 / 2,985 | 8 |
| Rotating faults | 2,428 / 3,715 / 7,993 | 2,262 / 3,090 / 3,655 | 4 |

**Both targets are missed.** One failure adds 400 to 700 ms, so p99 needs them in under 1% of the rounds. Under the second attack, one or two honest members still do not vote in 5 of 300 price heights, which was not traced.
Faulty leaders caused the other three failures, two of them in a run's first round. With rotating faults p99 is a failure, or a quorum that needs a slow link.

On 120 machines, 30 rounds each, the version before the review gave 2,569 / 3,597 without the skip and 2,135 / 3,212 with it, with 1 and 2 failures. Both maxima were the attack's first round.
Without the skip that is no faster than a0a1f7a on other machines (2,501 / 2,857 in 26 rounds), and so short a run cannot show a change in the rate of failures. The final version has not run on machines.

## Progress and inclusion

No voting rule changed, so agreement and inclusion hold as before: every vote still passes the inclusion rule, and no freeze moved.

- **Skip.** A member may nullify at any time. The leader starts T after the latest freeze, so it has every timely set. Faulty members can withhold the first candidate's announcement, which restores the old end of view 1.
- **The vote without a proposal** could differ from an honest leader's proposal only if that leader holds the previous view's nullification and proposed before the voter's notarization reached it.
  The proposal and the nullification then reach the voter within 2Δ of its notarization, and it waits more than T.
- **The early repeat** sends the same proposal sooner. **Forwarding** only adds entries to the leader's pool; faulty forwarders can withhold them.
- **The longer wait** needs votes of a third, and ends at 7T/4, which a faulty leader could already cause.

## Rejected on paper

| Idea | Reason |
|---|---|
| The leader proposes once it holds every possible entry | One faulty member that sends its entry to nobody prevents it |
| Propose with the `nullify` vote of view 1 | 65 ms per height on the machines' timeline, and a withheld notarization takes it back |
| Enter view 2 without a certificate, and vote for a proposal that is already there | 205 ms per height. A notarization shown to one member locks it and fails that view, which ends as late as today. It changes a voting rule |
| Rank incumbents by their mean time | Members disagree on close values, which is cause 1 again |
| Remember failures for long | After cause 1, faulty members rarely led. It would shorten the maximum, not p99 |

## Attacks on the new rules

`slowest` ran for 6 minutes on 20 members, from five stored attacks, before the skip. Its result, on 60 members over 60 rounds, was no slower than its seeds: 2,461 / 2,908 at the first commit, and 2,143 / 2,884 with the skip.
A faulty incumbent that behaves well for three rounds, and then delays its proposals by 70 to 150 ms, keeps the role before and after: 2,389 / 2,589 and 2,357 / 2,561, without the skip.
It can add up to T/2 per height for as long as it likes, and every failure of an honest leader gives it a chance of a third to get the role. That is not solved.

With the skip, `slowest` made 247 runs and found nothing slower (2,064 at p50, and a maximum of 2,683 on 20 members). `search` made 4,331 runs without a violation.
Attacking every tenth round avoids the skip: 727 / 3,095 over 200 rounds on 60 members. Its two failures were the faulty leaders of the second and third attacked rounds.
