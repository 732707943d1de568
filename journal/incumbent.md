# The slow path: an incumbent leader, and whom to wait for

## Problem

With 39 Byzantine members the VMs gave p50 1,948 ms and a maximum of 3,832 ms, and the independent check found five rounds late at a
3 s period. With 39 members on 1 Mbit/s links the maximum was 2,843 ms. The target is 2,000 ms.

The simulator now charges for packets (100 µs at each end below). Faulty leaders now split both heights of a round, not one, which took
the maximum for all behaviors from 2,278 to 3,097 ms. Timelines of single heights then showed:

- Voters that lacked an entry fell back to another leader's proposal, and split view 1.
- A fetch went to the nearest member that claimed the entry, usually a faulty one.
- The backoff of the unanswered requests to neighbors carried over, and delayed the first useful request by up to 640 ms.
- A member on a slow link asked for reveals that were still in transit, and received most of them three or four times. After three
  rounds it was 19 s behind.

## Each change by itself

`oracle-sim bench --period 5s --packet-cost 100us --pairs 20 --runs 4 --rounds 20 --byzantine 39`; p50 / maximum in ms. Each row adds to
the one above.

| Change | All behaviors | `silent_leader,slow_leader,censor` |
|---|---|---|
| Before | 1,741 / 3,097 | 1,393 / 2,469 |
| The incumbent leads view 1 | 1,716 / 2,882 | 1,256 / 2,322 |
| Reliable holders and the proposer first; wait for a proposal that only lacks entries; leave view 0 without unreliable votes | 1,456 / 2,297 | 1,263 / 2,386 |
| Reset the backoff at the first reliable holder | 1,433 / 2,269 | 1,183 / 1,805 |
| Propose once the reliable members' sets are held; stretch timers only beyond 3R/2 | 1,383 / 2,148 | 1,177 / 1,823 |
| Push late entries to the incumbent (`variants/push-late-entries.patch`, on cca4ab7; rejected) | 1,370 / 2,147 | 1,164 / 1,847 |
| Without the push: views 1 and 2 skip unreliable leaders | 1,381 / 2,144 | 1,184 / 1,823 |

I expected the incumbent to be the main gain, and the fetching was. The push gains nothing because the voters, not the leader, fetch
last. The last row is for slow links, where two of four rounds on real processes took 300 ms longer, apparently waiting for a slow
incumbent; the next run had none.

The remaining maximum is the first round of an attack: members withdraw from relays, and have neither an incumbent nor a list of offenders.

Members nominate the incumbent in their votes. Purely local memory was rejected on paper: after a restart two groups can wait for
different leaders indefinitely. A public order with demotion lets 39 faulty members fail one view each.

Safety is untouched. The model lets any member propose in any view after the first.

## Real processes

| Case | Before | After |
|---|---|---|
| 120 VMs, all behaviors: p50 / maximum | 1,948 / 3,832 ms (80 rounds) | 1,605 / 2,178 ms; 1,832 ms without the first attacked round (30 rounds, 9b3dfe1) |
| One machine, 39 on 1 Mbit/s, 8 x 5 s | 1,657 / 2,093 ms | 1,080 / 1,525 ms |
| Members counted in its slow rounds | 114, 81, 81, 82, 81, 82, 82 | 114, 81, 85, 81, 89, 81, 81 |
| One machine, another 30% slow in each round, 5 x 10 s | 1,700 / 2,109 ms | 1,390 / 1,488 ms |
| Members counted in its slow rounds | 114, 84, 107, 106 | 114, 102, 108, 107 |

Members that stay on 1 Mbit/s are rarely counted, before and after: sending a reveal to 119 peers takes them 1.6 s. Relays would let them
send 10 copies, but the others have withdrawn by then. The simulator counts 114, because it sends in index order.

## Review

A second reader found that a faulty incumbent kept the role by copying the fallback leader's proposal just before the certificate formed,
and that readmitted offenders could nominate twice. An incumbent whose proposal misses the fallback time now loses the role. The two
columns above became 1,384 / 2,110 and 1,185 / 1,819 ms.

## Not solved

Before that fix I tried colluders of which only a third split the sets, while the rest stay on time and so count as reliable (6 runs of
12 rounds). `slow_leader` gave 1,096 / 1,974 ms, `slow_leader,censor` 1,204 / 2,194 ms, and all behaviors 1,383 / 2,103 ms. So single
rounds can pass 2,000 ms. No behavior here tries to unseat an honest incumbent.

## Long runs, commit 161619b

[Performance](../docs/performance.md) has the figures. With all behaviors, 17 of 302 rounds passed 2,000 ms at some validator, and none missed
its deadline. The worst rounds of the leader and slow-link runs had a notarization that was not finalized, and then waited 2R before the next
view. Since 61ac543 that view starts at once if the reliable members cannot finalize, and a member whose reveal the last round lacks is
unreliable. The simulator's benchmark has no such round, and the change was not measured on the VMs.

The 1,000 rounds with 39 crashed and the run with 4,000 pairs were repeated too, but I released the VMs before all records were copied.
On the 39 hosts that were, 4,000 pairs took 610 ms at p50, against 560 ms on other VMs without relays: a relay sends its 2 MB in one burst.

## Stronger behaviors, and pushing through the nominee

The leader behaviors were too weak. An entry that half of the members hold is a neighbor's 2 ms away, and colluders that are all late are
never leaders. Each new behavior below defeated the design before it. Cells are p99 / maximum in ms, of
`oracle-sim bench --period 5s --packet-cost 150us --jitter 10ms --pairs 20 --runs 6 --rounds 20 --byzantine 39`. Each row adds to the one above.
One round in 20 is the first of an attack, so these p99s overstate a long run's.

| Change | All behaviors | `silent_leader,slow_leader,censor` |
|---|---|---|
| b405e89 | 2,078 / 2,161 | 1,889 / 1,956 |
| *Behavior:* the late entry goes to one member | 2,427 / 2,464 | 2,253 / 2,524 |
| Wait 3R/2 for the last votes after view 0 | 2,435 / 2,579 | 2,336 / 2,570 |
| Push late entries to the nominee, and rare ones with its proposal | 1,976 / 2,448 | 1,846 / 2,225 |
| Instead of rare ones, those that the voter's region lacks | 1,978 / 2,448 | 1,726 / 2,225 |
| *Behavior:* every second colluder stays on time | 1,969 / 2,739 | 1,893 / 2,306 |
| A public lottery gives the first nominee | 1,881 / 1,949 | 1,951 / 2,528 |
| A member is late from two thirds of the grace interval on | 1,987 / 2,060 | 1,737 / 1,821 |
| Instead: from one third, unless it sends the entry itself by two thirds | 1,877 / 1,953 | 1,736 / 1,825 |
| *Behavior:* censors announce entries that they do not serve | 2,143 / 2,418 | 2,384 / 3,267 |
| The nominee asks for what it lacks, and sends all that a voter lacks. *Behavior:* the single copy can also be early | 1,885 / 2,398 | 1,792 / 1,909 |
| The public lottery's winner leads only once | 1,987 / 2,395 | 1,766 / 1,797 |

- The push that was rejected above gains 400 ms once it runs in both directions and the entry is rare.
- Every rule that saved bytes by trusting announcements fell to false ones. The kept design trusts none, and costs the nominee up to 5 MB each way at a height.
- The longer wait for votes costs time here. It is kept for the VMs' worst round, where early faulty votes started that timer and honest members nullified a good view.
- A whole honest region was marked late when it decided the seal last. Members then nominated differently, and the reliable ones were no quorum.
- A review found that faulty members could start an attack when the public lottery picks one of them, and keep the role. Hence the last row, which costs a second draw.
- The nominee's request to everyone took 4,000 pairs at 20 Mbit/s from a maximum of 2,267 to 3,007 ms. A congested nominee now makes none, which gives 2,276 ms.

**Members on slow links** saw every neighbor's round trip degrade, became aggregators, and spent their link on votes. They now rely on
their neighbors, and a timeout does not extend an aggregator's self-service. On 120 VMs with 39 on 1 Mbit/s (10 rounds, one run each), the median round counted
103 members instead of 82, at p50 1,297 instead of 1,221 ms.

### Still over 2,000 ms

`variants/selectively-slow-incumbent.patch` makes a faulty leader send its proposal 2.5R late to a tenth of the members, while the colluders do not
vote. The others keep nominating it. With `--behaviors slow_leader --runs 12 --rounds 10` that gives p99 2,358 ms and a maximum of 2,398 ms. It needs
a colluder to win the lottery before an honest member does, or after an honest incumbent fails. I found no remedy, on paper:

- A veto by the victims would also let faulty members unseat every honest incumbent.
- Victims could follow the votes of more than W/3. The leader can still be 3R/2 late for everyone, which comes to about 2,200 ms.
- That timer cannot be much shorter, because a member that withholds its announcement makes an honest leader almost as late.

## Two stalls that the lab found

**A member that syncs goes silent.** In `byzantine-each-count` the three `flood` rounds took 2.1 to 3.0 s. The flooders were offenders by then, so only they
could notarize view 0. Two honest members fetched the round from them and stopped voting, and the other 79 waited for the retransmission timer.
Such a member now forwards the certificate. With `bad_signature` and then `flood` on one machine (14 rounds, side by side), p50 fell from 2,101 to 1,119 ms.

**Repeated bisection.** Each invalid share that completed a quorum caused a search of all 81 again: 313 pairing checks for 39 such shares. Sums that were
valid are now skipped, which leaves fewer than 55. The first `bad_signature` round on one machine went from 2,032 to 1,903 ms (one run each).

## Long runs, commit 963e0d9

With all behaviors, 3 of 302 rounds passed 2,000 ms instead of 17, against stronger behaviors. The two fixes above came later, and are not in that figure.

Round 252 of the 1,000 healthy ones missed its 1 s deadline. One validator stalled while it sent its reveal: 63 members froze with it and 57 without.
The two earlier runs of 1,000 rounds had no miss, and I did not repeat this one. Extending the grace interval while an announced entry is being fetched
might have saved the view, but false announcements would then add a round trip to every height.
