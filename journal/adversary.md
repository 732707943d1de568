# A generative adversary

## Problem

A million seeds passed on df30b80, and a review then reproduced eight faults by hand. The causes were in the rig:

| Gap | Hid |
|---|---|
| The scripted behaviors never sent a false block description, never withheld a reply, and never acted as a non-member | The halt by one member, the choice of counted reveals, the pairings for outsiders |
| No frame limit, no measure of CPU or memory | The halt after about 330 failed views |
| Faults lasted three periods at most, and clocks stepped by two | The stale timestamp, the accumulated ticks |
| A lost disk counted as faulty weight, and was skipped if that exceeded the budget | The fork |
| Deadlines were checked only after the last fault, and inclusion only on links below 35 ms | Everything that lasts as long as a fault does |

The stricter checker alone, without any new lie, fails seed 3 on df30b80.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where valid messages come from | A second implementation, or an unmodified replica per faulty member whose output is filtered | The replica. The protocol was rewritten while this was built, and the adversary needed two new roles and one new class |
| What an attack is | A seed, a recorded list of messages, or rules as data | Rules. A seed drifts with the generator, which is how the regression seeds became empty. A message list breaks at the first changed hash. Rules found on df30b80 run on the new protocol unchanged, unless they name a deleted field |
| Field values | Byte mutation, or named choices per meaning | Choices, with observed and malformed values among them. A flipped bit in a hash or signature tests only the first check |
| Coverage | Go's statement counters, or behavior seen from outside | Behavior. The counters are per process, so parallel runs would mix, and statement coverage of the old core was already 98% |
| Mutants | One build each, or all in one binary behind a switch | One binary. A build takes longer than most mutants need to be caught |

## What made the search find things

Each step is what was changed after a search missed a known fault. They were not measured one by one.

1. **Rules that split view 0.** Drawn uniformly, an equivocation to half of the members was about 1% of the rules. Without one, the
   first view succeeds and the other rules have nothing to act on. 40% of the attacks now start with one. The excluded reveal was not found
   in 17,000 runs before, and after 9,635 with it.
2. **Several false fields at once.** The halt needs a false hash and a false bitmap in one message, and either alone changes nothing, so
   feedback cannot lead there. A rule that draws all fields of one message found it after about 4,000 runs.
3. **Lengthening an outage.** No variation changed a fault's duration, and the score of a peak was divided by the run's cost, so
   hundreds of views arose only by luck.
4. **Shrinking in two stages.** On df30b80 the lost disk gave a violation every few hundred runs, and a quota of shrinks per message
   hid rarer causes with the same message. Now every violation loses its needless rules and faults first, and is dropped if the rest is known.

## Time to rediscover each fault

Each fault was put back into the new core by itself, and `search --workers 1` ran with seeds 1, 2 and 3 until it stored an attack that the
unchanged core survives. The times are CPU seconds on a loaded machine, shrinking included. No script and no stored attack took part.

| Finding | Put back as | CPU seconds | Shrunk attack of seed 1 |
|---|---|---|---|
| 1. Halt by a false announcement | An announcement that lacks entries postpones the request, and proposals ignore fingerprints | 227, 226, 157 | Two commits; a frozen set with the other hash and all members; one member down |
| 2. Choice of counted reveals | The reveal waits for the block, which one holder at a time is asked for | 8, 28, 27 | A timely member is not counted |
| 3. Fresh timestamp on an old price | No cap on `sampled_at_ms` | 195, 500, 123 | Samples a minute apart; ten minutes with seed 2 |
| 4. Pairings on demand | Any key may answer a recovery request, and every vote in it is checked | 96, 424, 356 | One answer with 300 votes; CPU beyond the bound with the other seeds |
| 5. Hundreds of failed views | No window on views | 159, 518 (two seeds) | One member paused for 19 minutes, and a commit per recipient |
| 7. Accumulated clock errors | No plausibility limit on ticks | 37, 26, 18 | Rounds are skipped after the clocks are corrected |
| 8. Lost disk | A member that has lost votes votes after half a period | 15, 10, 5 | It freezes a second set; the checker stops there, before the fork |

Before step 3 above, finding 5 was not found in 733 s.

On df30b80 itself one search of 8 workers found 8 after 461 runs, 7 after 1,262, 3 after 1,279, 5 after 3,105 and 4 after 5,191, all within 35 s.
Another found 2 after 9,635 runs, and the review's trial fix for it cures that attack. Finding 1 did not come up there in about 50,000 runs, of which
only 10,000 had step 2.

## Faults found

On df30b80, beside the eight:

- With no fault at all, clock offsets of 300 ms excluded a distant member's commit. So did the first round after a handover.
- A member copied a faulty peer's votes into a recovery response with their oversized tickets, which made 246 kB, above the receiver's limit.
- A peer that claimed a height and served nothing kept a pending member behind for a whole period.

On the first version of the new core, within minutes:

| Fault | Found by | Fix |
|---|---|---|
| With two slow members on top of a faulty third, the longer grace never rose above its first level, and every round was `no_price` | The adopted script | The slow member's reveal is awaited |
| A silent peer made a new member miss its first round | `search`, 14,634 runs | A pending member asks a third at once |
| After a partition the longer grace was a quarter of the period, which skipped a round, and lasted an hour | `search`, 17,965 runs | It is capped at an eighth |
| A member that held a later notarization refused the view-0 notarization by which the others had decided, and synced 1.5 s later | `slowest`, as a 3.5 s round | That notarization is kept separately |

Later, with nodes crowded into few regions, it found that a healthy member more than about 240 ms from a quorum is never counted: the grace
interval followed the quorum's round trip, and now covers that member's. It also found two cases in which the round after a skipped one
is spoiled: a tick for the skipped round splits the commits between two rounds, and a pulse from during a stall is sampled late.
The first seemed fixed by an unrelated change, because its stored attack had drifted. A new search found it again in 3 minutes, so a
stored attack that passes is weaker evidence than a search.

A longer search found a permanent halt. With clocks 14.7 s off in both directions, faulty ticks and one fast honest clock kept one member's echo a
round ahead of every pulse, so it never committed, and the others needed it. The first form of the checker's allowance for a second period of recovery
skipped every last check after a triggered fault, and passed that attack. Running the attack for 40 rounds without checks showed it.

No run of the new core forked, left the honest range or disclosed a report.

## What it missed

Reviews of the new core found five faults that the search had not:

| Fault | Why | Since then |
|---|---|---|
| Ticks to one region only exclude the other's commits | Nodes took the regions in turn, and clocks were independent | Both are drawn now. With the fix reverted it was still not found in 1,400 s |
| Descriptions with 120 signatures each delay a reveal; replies fill the uplink before it | Both need about 120 members, and the second a bandwidth cap | Caps and 400 pairs are drawn. A run of 120 members costs seconds, so these stay expensive to find |
| Late honest announcements leave only faulty leaders; non-members starve a catch-up | Not investigated | Scripted tests |

## Wrong guesses

- That a run always ends. A year's clock step on a third of the weight legitimately takes the chain a year ahead, and the checker
  waited for it: one run simulated 393 hours. Such a run now ends without a deadline.
- That "a member sits out two heights" could be judged at the deadline. The network may wait for it for minutes, and then be late
  for a reason that is already gone. Two false violations came from that.
- That the highest price age is a good score for `slowest`. It selects seeds in which six faulty leaders follow each other: 4,249 ms
  on 20 members, while the same rules gave 2,529 ms at most in 300 rounds of 120. The score is now the mean plus the 90th percentile, and `bench --attack` gives the figure to quote.
- That a wall-clock timeout can judge a mutant. On a loaded machine it would count slow survivors as caught, so the limit is CPU time.

## Mutation

The first run had 792 mutants and 56 survivors. 34 got a test. The most serious was evidence made of two members' commits, which would
have framed the first. The other 22 change no result. After further changes there are 846 mutants, of which 23 survive with a reason in
`cmd/oracle-sim/survivors.txt`. A run takes 3 minutes on 32 cores, and 8 on 6, both under other load.

## The long search

Two searches on 8-core VMs took about 30 and 25 core-hours, of which about 5 and 4 were at 40 or 120 members. Neither found a fork, a price outside the honest range or an early disclosure.
The first left 122 findings, which all replay clean now; they led to the stale-pulse rule and to a limit on a paused node's backlog in the simulator. The second left 50 findings: 37 of `bounded_work`, 9 of `recovery` and 4 of `inclusion`. After the fix of the pacer, and with the checker's second
period for recovery, 49 replay clean. In the last one, three faulty members fill the 100 Mbit/s downlink of an honest one with oversized announcements. The simulator has no TCP flow control, and a saturated member is not timely, so it is a stated limit.
A further 41,504 runs on the fixed pacer found nothing. `slowest` gave p50 2,080 and at most 4,591 ms on 31 members, and 2,041 and 3,729 on 16.

## Attacks that need several rules at once

55 core-hours of search missed a halt by 10% of the weight, and three ways to exclude or delay honest members. There were two causes:

- The adversary could not express them. It could not pick the block with the most honest shares, act when shares reach a quorum, address the leader, or withhold one member's entry at every holder.
- The checker waited for a missed deadline, about 17 failed views. Nothing rewarded the first failed view under an honest leader.

| Change | Effect by itself, on 0fe89c5 |
|---|---|
| The invariant `progress`: at most 2 failed views under honest leaders | Of 9 violations in 1,500 draws of withheld certificates, 8 are visible only to it. Late reveals violate nothing else |
| Tactics, with 1 to 3 freely drawn certificate rules | No violation in 1,500 draws on 10 members. Honest members repaired the withheld commit from their neighbors, unless its author claimed to be passive |
| One older certificate for all and one newer for the targets, on a seed whose first leader is faulty (not measured apart) | 9 violations in 1,500 draws on 13 members |
| Bulk requests while all faulty members withhold their reveals | None in 76 draws on 40 members. A member does not ask a neighbor whose own entry is missing, so it asked only honest ones |
| The same, with one author's reveal withheld by all of them | 1 in 24 |
| Equal shares of simulator events, instead of runs, for the strategies | On 120 members, 17 runs in 151 CPU s instead of 8 in 176 |

The tactics were written with the four faults known. The times below show that the search covers these kinds with drawn targets, moments and networks.
They do not show that it would have found an unknown kind. No stored attack took part. Each time is one seed, in CPU time of a loaded machine, until the first violation.

| Fault | Code | Search | CPU time |
|---|---|---|--:|
| Withheld notarizations | 0fe89c5 | 4 to 13 members | 99 s |
| | The new protocol, with only that voting rule reverted | The same | 26 s |
| Bulk requests before a probe | 0fe89c5 | 40 members, 400 pairs | 106 s |
| | The new protocol, with one sync queue | The same | 35 s |
| Late reveals for the leader | 0fe89c5 | 120 members, 400 pairs | 26 min; not in the 62 min of a second seed |
| Invalid shares | 0fe89c5 | The same | 59 min; not in 60 min before that tactic was narrowed |

The review's trial fixes cure the found attacks of the first, second and fourth kind, and not the third, as expected. The new protocol survives all four.
Invalid shares succeed in 2 of 60 draws, because only the aggregators of one region are slow enough to be excluded.

Stored attacks age: when leaders moved from view 1 to view 2, both new files passed with their fixes reverted. They were found again on the new protocol.

On the new protocol the search found one fault, after 4 CPU minutes: members that lacked a transcript computed another history of exclusions, and froze 2.7 s apart in every round.

## The slowest attack at 400 pairs on 100 Mbit/s

39 of 120 members are faulty. Each figure is `bench --byzantine 39 --attack FILE --runs 4 --rounds 6 --seed 100`, on seeds that the search did not see.

| Attack | Price age: p50 | Maximum |
|---|--:|--:|
| `slow-entries-and-announcements.json`: entries reach a few members, some get no announcement, and faulty leaders are silent | 2,390 ms | 3,632 ms |
| `slow-downlink-burst.json`: late reveals, and one message of 190 KB from each faulty member to each honest one while the relays send | 3,412 ms | 3,990 ms |

The second looked like a fault of the relays. Without the burst it has a p50 of 1,440 ms, so it is a saturated link. `--no-floods` first left out choices by name,
and the search rebuilt the same message from other choices within a minute. It now limits the size.
The first is an earlier slow attack with small changes: 44 core-minutes on 120 members added 3% to its median.
