# Views before the parent

T is the unit (270 ms). Cells are the price age's p50 / p99 in ms, unless stated.

**Problem.** Price heights were sequential from their freeze on. One that needed a leader took 0.7 s after its parent, and each silent leader added 0.5 s.
So a period of 1 s had little slack under attack, and one of 500 ms had none ([SC2](bugs/SC2-backlog-under-attack.md), [KP15](bugs/KP15-short-periods-miss-deadlines.md)).

**Decision.** Only `notarize` and `finalize` name a header. Everything else at a price height now runs before the parent is published: the freeze, the announcements, the `nullify` votes,
the leader's collection, its proposal and the supply of missing reveals. They name a *draft*, which is a set of reveals. The pacemaker is the same, with two votes blocked.
[The protocol](../docs/internals/protocol.md#overlapping-rounds) has the rule, and [tuning](../docs/reference/tuning.md#overlapping-rounds) says when it is used.

## Options

| Option | Verdict |
|---|---|
| Settle the set with unsigned messages, freeze it at the parent, and vote in view 0 | Not built. It signs nothing early, but needs a second election with its own timeouts, and its failure leads to all the old views in sequence |
| **Drafts, with early `nullify` votes** | Built. View 0 accepts the block of a frozen draft, and no other voting rule changes |
| Votes on sets, with separate shares on headers | Not built. It would also overlap the views of a leader that equivocates, but changes the ballots of restarts |
| Echo an accepted draft before the parent | Rejected on paper. A faulty leader can still omit an entry that one needed member has frozen |
| Let a voter waive an entry that a third of the announcers lack | Rejected on paper. Beside a faulty third, one lost packet would let a leader omit an honest report |
| Leave the entries of excluded members out of every set | Rejected on paper. It would end the splits of the scripted attack, but each pair would then need every honest report |
| Propose at a bare quorum of announcements | Rejected on paper. Faulty announcements could then fail every honest leader |

## Each change

**1. Drafts.** The script of `TestSilentLeadersAtEveryPriceHeightCauseNoBacklog` has 10 members and delays of 100 ms. Every price height needs a leader. Cells are the highest price age, and the skipped rounds of 40 s.
The second column of each period includes all the changes below.

| At every price height | 1 s, before | After | 500 ms, before | After |
|---|---|---|---|---|
| The first leader proposes | 1,236 | 1,236 | 2,006, growing | 1,249 |
| One silent leader | 4,518, growing | 1,550 | 13,572; 12 skipped | 1,732 |
| Two silent leaders | 10,088; 5 skipped | 2,522 | 17,740; 13 skipped | 2,361 |
| The first leader hides its view from one needed member | 4,915 | 1,965 | 14,080; 17 skipped | 2,855 |

The last row's view fails only after the parent. Before change 4, that row still skipped 5 rounds at 500 ms, so it has no margin there.

**2. Shorter led heights.** A leader proposes once it holds the set of each member that can be timely. Members ignore the announcements of excluded members, count those toward a nullifying third,
and skip view 1 after one led height beside a proven fault. The previous leaders outlast a handover. These were timed together.

The runs are `oracle-sim bench --members 22 --byzantine 7 --packet-cost 135us --pairs 20 --loss 0.01 --runs 1`, over 100 or 150 rounds. The stored attacks were scaled to 22 members.
At 500 ms they start after 12 s, because the launch otherwise causes an exclusion, whose extra grace hides everything else.

| Workload | Before | Change 1 | Changes 1 and 2 |
|---|---|---|---|
| Scripted, 1 s | 1,675 / 3,065 | 1,653 / 3,072 | 1,486 / 1,953 |
| One holder, 500 ms | 2,225 / 3,124 | 1,979 / 2,769 | 1,954 / 2,823 |
| Entries reach one member, 500 ms | 2,109 / 3,501 | 1,966 / 2,992 | 1,641 / 2,166 |
| Scripted, 120 members and 400 pairs, 1 s, 40 rounds | 2,108 / 2,995 | | 2,125 / 2,842 |

**The early proposal gains little at 120 members.** With 1% loss, one of 80 announcements or offers is nearly always late, and the leader falls back to its timer. There the p90 fell from 2,730 to 2,358, and the packets rose by 7%.

**3. The start of view 2.** In that last run, three seals failed under an honest leader. A lost tick had delayed the grace interval of most members, and the others nullified before the proposal.
Those now count from the leader's announcement. With 37 members and 2% loss, view 2 failed at 3 of 600 heights instead of 11. Moving only the proposal's timeout was not enough: a member that had also lost the proposal needs the votes of a third.

**4. Freezing early only under attack. The first version was a regression.** It froze early after any led price height, or once the first open one had reached view 2, which a successful union also does.
On 120 machines at 250 ms without a fault, 151 of 197 price heights then needed a leader instead of 9, and the price age rose from 1,261 / 2,266 to 1,535 / 3,493.
A height that waits for its parent completes its set meanwhile, and is final in one delay. One that freezes early loses that, and made the next one freeze early too.
I had seen such runs of 15 heights in a simulated timeline, and took their cost for noise. Members now require a sign of an attack: a reveal that its author did not send, two led heights in a row, or a failed leader.
Two simulations with stalls at 250 ms now give the same figures as a build that never freezes early, and the machines gave 1,089 / 1,559, with other changes.

## On real processes

13 validators with 100 pairs, a Byzantine 31%, five emulated regions and 1% loss ran 60 rounds, with changes 1 and 2. Both builds ran at once on a loaded machine, with three seeds. No round was late, skipped or unpriced.

| Period | Before | After |
|---|---|---|
| 1 s | 1,245 / 2,289; 1,339 / 2,271; 1,170 / 2,284 | 1,333 / 2,146; 1,298 / 2,181; 1,189 / 2,019 |
| 500 ms | 1,766 / 3,279; 1,797 / 2,446; 1,512 / 3,353 | 1,503 / 2,279; 1,530 / 2,578; 1,269 / 2,294 |

On 120 machines at 1 s, one run each gave 2,290 / 3,061 before and 2,093 / 2,856 with changes 1 and 2.

## Arguments

**Agreement.** A `nullify` names no block. It is synced, and the fence covers it by its slot's stamp, as it does the votes of that slot's seal. No vote can name a draft, because the voting rules never see one as a block.
A reveal has one valid encoding, so a draft has one block on the parent, and the argument for fast finality holds.

**Inclusion.** An early freeze follows the same grace interval and extra grace as any other, and never the cutoff. Every voter applies the inclusion rule to its draft. No other change moves a freeze.
Fewer announcers only delay a freeze by announcement.

**Progress.** A member without a timeout holds an acceptable proposal, and still follows a nullifying third. Its timeouts resume with the parent, which depends on no later slot. From there the argument for one height applies.
A leader's frozen set has every timely member, so an early proposal contains every timely set, and those are a quorum. Excluded members are faulty, so a third that includes them also includes a timely member that has nullified.

| A faulty member can | Effect |
|---|---|
| Withhold its announcement, or announce an entry that nobody has | The leader waits for its timer, as before |
| Get itself excluded by some members only | Their nominations differ if it is the first candidate, which costs at most its own view |
| Reveal to all in the heights that froze early, and split the others | At most two heights in a row run in sequence, and then the open ones freeze early. This was argued and not scripted |
| Lead, and show different drafts | That view fails after the parent, and it loses the role |
| Lead view 2, and announce late | The view starts up to T/3 later than it could already cause |

## Checks

2,000 fresh seeds of 5 members passed at each of 1 s and 500 ms, and `search` made 2,332 runs without a violation. The stored seed of CO314 at 500 ms still fails.
`slowest` ran for 3 minutes on 10 members at 1 s. Its result delays the restart at the launch, which skips the first 10 rounds. Started after the launch, it skipped nothing, and no round took over 2.4 s on four seeds.
Neither tool has a tactic that aims at drafts.

## What remains

- **The target of 2,500 ms at p99** needs no failed view and no slow client. A led height takes 350 ms of grace, 380 until the leader has the latest possible set, and 350 for three delays in which every honest vote is needed.
- **The round after a handover** starts when that is published, and then waits 1.25 s for members that fetch it. It is late if both rounds take over 2.4 s. With delays of 160 ms, 4 of 24 seeds have such a round, and with 110 ms none of 12 had.
  A fix must open the slot before the handover is published, and messages do not name their committee.
- **At 250 ms,** the two sequential votes of a led height exceed the period. With one holder on 22 members, 64 of 200 rounds were skipped. At 400 ms, one was, and no round was late.
- **CO300** stays. The floor of T is what includes a member whose link has just become slow.
