# Review of the pacer, the collector and the stated limits

A review of the rules for resuming ([resuming.md](resuming.md)), of packages `round`, `recovery`, `signing`, `consensus` and `pool`, and of the protocol's limits in `docs/guarantees.md`.
The reviewer had written none of it. The pass was **not clean**: it found a halt, three ways to lose prices and an exclusion, all fixed, and one limit that was stated too narrowly.
It found no fork, wrong price or early reveal. Every attack ran in the simulator, with 10 members of which 3 are faulty or down, so the quorum needs every honest one.

## Faults

| # | Fault | Before | After | Test |
|--:|---|---|---|---|
| 1 | Four clocks are an hour ahead while a round is published, and are corrected 10 s later | **Halt**: the next round never starts in the run; by the code, for the hour | The next round is published | `fastclocks_test.go` |
| 2 | At a 3 s period, faulty members echo the tick of one clock that is 15 s ahead | 41 gaps and 20 rounds without prices, in 582 | None in 658 | `fastclocks_test.go` |
| 3 | A slow needed member's commit reaches one honest member early | 10 of 12 rounds without prices | At most 2 | `slowmember_test.go` |
| 4 | A faulty leader seals its accomplices' commits for another round, and leaves the slow member out | 12 of 12 | At most 2 | `slowmember_test.go` |
| 5 | Leaked keys of a retired quorum tick a far round at a node that is catching up | It keeps that pulse, and so commits for no real round until it restarts | The pulse ends with that committee | `round/pacer_test.go`; not simulated |

**1** came with the rule that skips a late round. It stored a round number from the wall clock, once per parent, and the parent cannot change without ticks. The rule now also ends on the monotonic clock.
The search missed it, because the checker awaits no round once over a third of the clocks have been over 100 periods ahead.

**2** was a stated limit. A member now ticks a round after its parent's successor only once the clocks of a quorum have reached it, by the wall times in their statuses.

- *No skip.* That quorum has honest members of more than W/3. Their ticks alone are echoed, so the chain is never behind their clocks unless a round was slow. Until then no honest tick is above the successor, and the pulse is unique.
- *Progress.* The successor is ticked by the own clock, as before. Faulty members can claim slow clocks, to some members or all. That lowers a later tick to the slowest honest clock, and never by more than twice `max_clock_skew`.
- *Mixed releases.* 0fe89c5 sends the same wall time. Its own fast clocks still allow the attack.
- A reading is the difference of two wall clocks, and not an origin on the monotonic clock. Otherwise a step of all clocks would stay hidden until the next statuses, which are ticks.
- A member without a status counts with the own clock. The opposite would make every start tick a round of 30 s ago. So a fast clock that has just started still allows the attack, until the chain has reached its first tick.

Rejected by argument: a limit by the monotonic time since the parent, because the chain can wait 30 s for slow clocks; and ticking by the own clock minus twice the skew, which leaves ten stale rounds after every outage.

Gaps / rounds without prices, in 20 seeds of 30 or 40 rounds under random ticks and clock claims. An outage pauses or cuts off 4 honest members for 4 periods and 30 s, and only later rounds count:

| Honest clocks | 3 s, before | 3 s, after | 10 s, before | 10 s, after | 30 s, before | 30 s, after |
|---|---|---|---|---|---|---|
| One 15 s ahead | 41 / 20 | 0 / 0 | 2 / 1 | 0 / 0 | 0 / 0 | 0 / 0 |
| Each exact or 15 s off | 32 / 2 | 0 / 0 | 2 / 1 | 0 / 0 | 0 / 0 | 0 / 0 |
| The same, outage | 17 / 13 | 5 / 10 | 3 / 16 | 1 / 9 | 3 / 11 | 3 / 5 |
| Exact, outage | 6 / 5 | 6 / 5 | 2 / 7 | 2 / 7 | 1 / 8 | 1 / 8 |
| One 15 s behind, outage | 6 / 5 | **8 / 8** | 2 / 10 | 2 / 10 | 1 / 6 | 1 / 6 |

The last row is the cost: after an outage, faulty claims decide whether the slow clock counts. With exact clocks, the six unpriced rounds that were traced at 30 s were each the first after a partition. Faulty ticks had completed
the pulse of an old round at some members, which commit only once per height. Such a round also waits for the cutoff, 16 s in all.

**3** was a stated limit, and the cost of the first pass's fix 3: the longer wait ended once a third had announced, which one honest member and the faulty ones reach. It now ends with the height's first certificate.
That needs frozen sets of more than W/3 of honest weight. Each of those members has waited for the slow commit, so the inclusion rule keeps it in every block. Members that have frozen forward their certificates,
so they cannot raise the view while the others wait, and `TestUnequalExtraGraceCannotCauseAMissedDeadline` passes unchanged. Faulty members can withhold their votes, and the wait then lasts its whole length, as it did without their announcements.

**4.** The inclusion rule compares members, not commits. A seal with a quorum of commits can thus have less than a quorum sealed, and that was taken for an honest split, which no wait prevents.
An exclusion now counts if the members without any commit would have completed the quorum. The attack leaves evidence, but nothing acts on that.
The cost, argued: an honest split beside absent members counts too, so a missing commit is awaited up to an eighth of the period for 120 rounds.

## Limits that stay

| Limit | Why |
|---|---|
| The bound of two rounds in 120 covers only rounds that lose *most* open pairs. Faulty members can unprice up to half of them in every round while a needed member is slow (`TestMinorityOfPairsDoesNotWaitForASlowMember`) | A thin pair beside an absent member looks the same, and must not delay all other pairs |
| Below about 20 s, a member can be excluded from a round that starts as its parent is published | Not tested. A longer `Timing.CatchUp` adds to every backlog. One that applies only before the own sample time lets slow clocks hold back a 3 s chain |
| A price height waits until the cutoff for sealed members that have lost their logs | A status does not tell them from restarting members, whose reveals come a round trip later. The round has no prices either way |

## Attacks that failed

| Attack | Result |
|---|---|
| A pause, partition or crash of 4 to 8 honest nodes around a handover, with clocks 15 s off and random ticks | 200 seeds, no violation |
| The same with 0fe89c5's rules (no expiry, skip or quorum clock, and no tick after a quarter period) patched into every second member, and into all | 200 seeds each, no violation. This imitates the old pacer, and is not the old binary |
| `oracle-sim run`, after fixes 1 to 4 | 2,500 seeds, no violation |
| `oracle-sim search`, after all fixes | 8,923 runs, no violation |

## Read without a finding

| Subject | Conclusion |
|---|---|
| The expiry of a pulse | A member without a pulse ticks the next round, and one that has committed does so once the seal has stalled. Commits of more than W/3 revive it |
| A pulse is stale below the own tick, too | It must also be older than every honest clock allows. A member whose clock is further ahead still joins through the commits |
| A second encoding of a reveal, which `Pool.insert` would take for a commit | Every field has a fixed width and is in the digest |
| A replayed or altered own commit in a recovery answer | The signature covers the height, and the logged commit is compared first |
| A description that marks an honest seal as invalid | The hash covers the signatures, and is compared first |
| A committee document is refused during a round | A member that needs it to finish a handover gets it with that round, by sync |

# Second pass: the fixes above

Another reviewer, who had written none of them, attacked fixes 1 to 5 and the resume rule in the simulator. It found **no fork, wrong price or halt, and nothing that breaks a promise
at a period of 30 s**. The product is unchanged. Two limits at short periods were stated too narrowly, and the checker was too lenient. The tests are in `clockreadings_test.go`.

## The outages of the independent check

20 members. Pauses of 40, 70 and 100% for 12 s, three kinds of partition, power loss everywhere, and clock steps of ±15 s at 15% and +15 s at 70%, each at 9 phases of a round.
The table counts rounds that are late, skipped, unpriced or have under 19 members, from 4 s after an outage and 5 s after the quorum's step. A minority's step excuses no round. Each cell has 252 runs.

| Network | 3 s, a0a1f7a | 3 s, now | 30 s, a0a1f7a | 30 s, now |
|---|--:|--:|--:|--:|
| `wan5` | 0 | 0 | 0 | 0 |
| 160 to 200 ms one way, and one member 1 s late | 4 | **1** | 0 | 0 |

The second network is beyond the budget, and all its misses follow a one-way partition. The one that is left is 21 ms late. The stalled round took 3.5 s more, and the next pulse was then 2.9 s old,
so it had not expired although its deadline had passed. An expiry by the wall clock would catch that, and was not built: it would let wrong clocks split the commits.

Then 10 members, with an outage (pause, partition, one-way partition, crash, or delays of up to 8 s) of up to all honest ones. Three faulty members send only random ticks and clock claims. Runs of 40 with a round that is skipped, unpriced or late at one observed member, from 5 s after:

| Honest clocks | 3 s, a0a1f7a | 3 s, now | 30 s, both |
|---|--:|--:|--:|
| Exact | 0 | 0 | 0 |
| Exact or 15 s off (at 3 s a round gets 15 s more) | 33 | 4, each from a skip: the stated limit | 0 |
| The same, with no faulty member and no more time | 0 | 0 | 0 |
| No outage or faulty member: 80% step 15 s forward within 500 ms of each other | 0 | 0 | 0 |

## Findings

| Finding | Evidence | Decision |
|---|---|---|
| Fix 2 does not cover a step of the own clock. The readings predate it, so the member takes all clocks for stepped | One clock steps 15 s, and faulty members echo its tick: 4 rounds are skipped at 3 s, none at 30 s | A limit. The same reading lets a step of all clocks be noticed without a status |
| A new member can miss a round that starts as the handover is published, with no faulty member. It needs three delays to fetch that round | A quorum pauses during the handover. With 160 ms one way: 5 rounds in 20 runs at 3 s, also at a0a1f7a, and none at 30 s. With 80 ms: none at either | A limit, with the same cause as the stated one: `Timing.CatchUp` is an eighth of the period |
| A handover reads old statuses anew, so after an outage members first tick a round that has passed | The same runs at 160 ms. Late rounds at a0a1f7a / now / with the readings carried over: 3 / 8 / 5 at 3 s, and 0 / 1 / 0 at 30 s. None was due later than 2 s after the outage | Left. It is the stated late first round. The root fix is to store the reading with the peer when its status arrives |
| The checker awaited no round after clocks of over a third had been far ahead | With fix 1 reverted, it now reports `recovery` by itself | Tightened: only a quorum can pulse, and an honest member ticks at most a period and twice the skew ahead of its clock. Steps at different times still count together |

## Read without a finding

| Subject | Conclusion |
|---|---|
| Delayed statuses | They only lower a tick, by twice the skew at most and never below the successor. Each tick is a new status, so the error lasts one round |
| The extra grace ends at the first certificate | Members that have frozen forward it. Under a third of them cannot raise the view, and more protect the awaited commit |
| The resume rule perpetuates a gap | Only if a round that starts on time takes over one and a half periods |
| The tests of package `round` | No assertion was removed or relaxed since a0a1f7a. `deliverTicks` now sends a wall time, as every real status does. Since 0fe89c5 one expectation was reversed on purpose: a round that is a quarter period old is ticked |

[KP16](bugs/KP16-clock-spread-skips-rounds.md) later replaced these readings. The reading was then stored with the peer when its status arrives, which is the root fix above. That also removed the cache of the tick count: its gain, at most 3.6 ms of an attacked round's 327, was never measured.
