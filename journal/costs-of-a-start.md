# What a start still costs (OP304, OP301, CO314, CO315, CO421)

## The wait for an absent member (OP304)

A quorum that lacks a member waits 2 s from its start, because its own disks may be old, and that member may hold later rounds. The row said that this skips rounds below a period of 2 s.
I expected to shorten the wait, and measured first. It skips none. The restart keeps the number that was requested before the wait, and a round can now be sampled up to 3 s after its sample time.
The test on real processes still allowed the 2 s.

Seven simulated members lose power, and six or all return. The figures cover each round from the first that is due 1 s after the start, which is the limit of the existing test.

| Period | Network | Runs each | Skipped or unpriced | Latest publication with all back | With one absent |
|---|---|--:|--:|--:|--:|
| 100 ms | 2 ms delay | 3 | 0 | 23 ms | 1,349 ms |
| 250 ms | 2 ms delay | 3 | 0 | 23 ms | 1,235 ms |
| 500 ms | Five regions | 10 | 0 | 423 ms | 2,293 ms |
| 1 s | Five regions | 10 | 0 | 611 ms | 1,826 ms |
| 3 s | Five regions | 10 | 0 | 736 ms | 1,901 ms |
| 30 s | Five regions | 10 | 0 | 736 ms | 1,001 ms |

So no rule changed. `TestPowerLossResumesWithABareQuorum` lost its allowance and gained the period of 1 s. It passed 36 of 36 clusters of real processes.
A shorter wait would save at most 0.7 s once, since a member at 330 ms needs about four round trips to connect and answer, and it would risk that member's rounds.

## Firm prices in a rolling restart (OP301)

**Claim.** If a pair loses its firm price because one member has no estimate, no rule can keep that price.

1. In run A, member M restarts and has no estimate of the pair in round r. In run B, M has crashed. The other members send the same reports in both, and the header is computed from reveals alone.
2. A certified bound is the narrowest one that over half of the *whole* weight supports. If the pair is not firm in A, then the reports within its tolerance have at most half of the weight.
3. A rule that calls it firm in A does so in B. There it rests on at most half of the weight, which the invariant of evidence forbids. Counting only the present weight is such a rule: faulty members could then narrow a bound by withholding reveals.

The claim does not cover the time for which M has no estimate. That is its downtime, and up to 10 s for 4,000 streamed pairs, whose subscriptions the vendors pace.
By the manual, no firm price is lost unannounced: `oracle ok-to-stop` fails by default if the newest round would lose one, and the operator must allow a number of them.
[A model-made review](review-unlinked-rounds.md#the-proof-for-op301) found that step 2 omits a case, and that the claim holds there too.

The round without a price did not recur in 350 further rolling restarts of 4 or 7 processes at 500 ms (seeds 1001 to 1100 and 2001 to 2250), on four cores of a loaded machine.
It was one in 99 before the feed's fix of samples that precede their round's only poll. That would explain an abstention, but I have no trace that shows it.

## The untraced seed of CO314

Seed 90227 fails only at efba6887 and before. Its trace there shows no new fault:

1. Node 4 restarts at 6.5 s, inside a partition that ends at 18.5 s. The others stall after round 11, and have ticked round 16 when they answer. So its fence is 16.
2. The chain continues with rounds 12, 19, 20 and so on. A slot's stamp counts from the tip that is 5 slots back, so the stamps of those rounds are still 12, 13, 14 and so on.
3. A member signs in the whole window or in none of it, by the stamp of the first slot. Two equivocating members delay the price heights by 3 s, so round 20 is the tip when round 24 is sampled. Node 4 is still fenced, and not counted.

So a member that gets its answers during a stall can stay fenced for up to a window of rounds after it, and for the backlog. Unfencing each slot by its own stamp would save the backlog.
That changes the signing rules and their exhaustive search, for a few uncounted reports of one member, so it is not built.

## Searches for a restart (CO315)

A node on a dropped branch asks for the restart that followed its incarnation. The answer can need a bisection of the stored rounds, of which there is one per second.

| Defect | Fix | Test |
|---|---|---|
| One faulty peer could take every search | Each peer of the mesh has one share, and all others have one together. The total is unchanged | `TestFaultyPeersCannotTakeEverySearch` |
| A gap after the restart misled the bisection, which then found nothing. This was not listed | A height in a gap counts as the round before that gap | `TestRestartBeforeAGapIsProvenToAValidatorOnTheDroppedBranch` |
| Leaving a dropped branch read every height of a gap in one step | The store names the start of the gap without I/O | `TestJumpWithoutProofServesEarlierRoundsOnlyInTheirIncarnation` |

The limits only delay an answer, so agreement and inclusion are unaffected. For progress, faulty peers can now hold the search for one second per share in a row, and not again within a whole cycle of shares.
A node that needs several restarts asks other holders for the later ones, each of which has its own limit.

## A transcript of a block that has lost (CO421)

The node stores a transcript before the decision, and removes it if another block wins. After a crash in between, the first read called it damaged.
A removal at more places would still miss a power loss, a backfill and a restore. The store now tells the two cases apart: a file that passes its checksum and decodes is no damage, and only counts as absent.

## Random search after these changes

These builds include [the tick bound](tick-bound.md) and [the jumps without a link](unlinked-rounds.md).

| Period | Members | Seeds | Failed |
|---|--:|--:|--:|
| 30 s | 5 | 6,500 | 0 |
| 1 s | 5 | 6,200 | 0 |
| 500 ms | 4 | 1,500 | 1 |

Seed 6301233 fails in the same way before the changes, and belongs to CO314. Two honest clocks are 12 and 14 s ahead, one is 15 s behind, and the fourth member is faulty.
The chain runs 9 s behind the second-fastest clock, whose pacing delay is 0, and catches up with a round every 170 ms. Round 91 then has no price.
A later trace confirmed that this is [KP16](bugs/KP16-clock-spread-skips-rounds.md). The faulty member claims a slow clock, so the fast members skip no round. It answers none of their 127 clock requests,
and the one honest slow clock is less than the third that proves a lag, so they abstain until the chain has caught up. That leaves 64 rounds without a price.

At 544e3800, after the fixes of CO1021, CO1022 and CO1100, none of 2,350 seeds from 99300000 with 5 members failed: 150 at 250 ms, 400 at 500 ms, 600 at 1 s, 400 at 3 s and 800 at 30 s.
Before them, 3 of 600 from 88100000 failed at 250 ms, and none of 600 each at 500 ms and 1 s. Seed 88100460 now passes. Seed 88100371 still has a backlog in epochs of one round, and 88100254 one beside twins. [A later trace](bugs/CO1240-failing-views-exceed-the-frame-rate.md) showed that the first is CO312, and the second was a new bug.
