# Review of overlapping rounds

This review is model-made, by a reviewer that wrote none of the change. It covers [overlapping rounds](overlap.md), the adoption of restarts
(`replica/incarnations.go`), the fence's bounds, and the restart timeouts at a period of 1 s. The evidence is reading, and the simulator with up to 40 members.
The scripted attacks have 4 to 13 members. Nothing ran on real processes. All tests below are in `internal/protocol/scenarios`.

**Verdict.** The first version must not have landed: it could give two answers for a round. With findings 1 to 5 fixed, the change may land, once the [unfinished sweep](#sweeps-of-fresh-seeds) is shown to be no loop in the replica.
The design's target, no round late or skipped and no timely report excluded at 1 s, is not met in the open cases below.

## Fixed findings

| No. | Finding | Cause | Test |
|--:|---|---|---|
| 1 | **Two answers for a round**, without a faulty member or a clock step. One round was certified and also called skipped, and members signed a height twice | A rule ticked 17/16 of a period after the previous pulse, whatever the clock said. After a handover from fast clocks, the chain stayed ahead of every clock. A new process bounds its earlier ticks by its clock, so a rollback of 3 s passed the fence | `TestFenceCoversRoundsThatWereTickedAheadOfEveryClock`, `TestFenceCoversRoundsThatWereTickedAfterAClockCorrection` |
| 2 | **A dropped second approval** within budget, at 500 ms, 1 s and 2 s | The handover's commit waited for the scheduling header, but its slot gave no time to a member that had to fetch that header | `TestMemberThatFetchesTheSchedulingRoundCountsInTheHandover` |
| 3 | **An excluded timely report**, at 500 ms and 2 s | Faulty ticks and one fast clock started rounds 190 to 320 ms apart. The window of a fetching member was full, and the others did not wait, because theirs had room | `TestMemberWithAFullWindowCountsInTheNextSlot` |
| 4 | **A node truncated a certified round of the live chain.** This code precedes the change, and does not depend on the period | Whether a restart's base was linked was computed on receipt. A sync response in the same batch then stored that base | `TestRestartProofBeforeItsSyncedBaseTruncatesNothing` |
| 5 | **An excluded timely report** after a late round | Only members that had ticked the previous slot's round were awaited. That tick was still in transit | `TestMemberWhosePreviousTickIsInTransitIsAwaited` |

Finding 1 was a timing rule that broke a premise of a safety argument. `docs/reference/tuning.md` said that no choice there can fork the chain, but the fence
depends on the rule that **no member originates a tick ahead of its own clock**. Both tests passed with that rule alone disabled.
Findings 1 to 3 came from reading, and 4 and 5 from fresh seeds.

## Open findings

| No. | Finding | Evidence |
|--:|---|---|
| 6 | The round after an attacked handover can miss its deadline within budget. At 1 s that happened in 11 of 36 runs with links of 160 ms, and in none of 36 over five regions | `TestKnownRoundAfterAnAttackedHandoverIsLate` (KP15) |
| 7 | A member from which faulty members withhold the rounds is still excluded if it lags by the window for over 2 s: at 500 ms with 400 pairs. The same attack failed at 1, 2 and 3 s with up to 4,000 pairs. By reading, a backlog also removes the wait | `TestKnownMemberThatLagsByTheWindowIsExcludedAt400Pairs` (KP17) |
| 8 | A handover to a committee with much faster clocks skips rounds, without any fault: 10 in the traced seed | Seed 7003608 at 1 s. Seeds 9400983 and 9101425 have such a handover too, and were not traced further |
| 9 | With `epoch_rounds = 3` at 500 ms, the longer grace after exclusions and the wait for reveals before each epoch boundary add up. That skipped 5 rounds every 9 s | Seed 9201384 at 500 ms, before the fix of finding 5 |
| 10 | A lagging node stays behind while every honest peer has a gap just above its tip: they can serve neither the round nor a jump. Three of four members had lost stored rounds, and only a faulty one still held that round | Seed 9402320 at 1 s |
| 11 | At 4 s, one round had no price 38 s after the clocks had stepped, beside a faulty member that lies about its clock. The cause is not confirmed. It is probably the slow decay of the highest clock readings, which precedes the change | Seed 7000203 at 4 s, before the fix of finding 2 |
| 12 | All peers share one search of the stored restarts per second, and 16 results are kept. On a chain with more restarts, or with a gap, a faulty peer can take every search, and delay a node on a dropped branch | By reading `findRestartAfter` |
| 13 | `leaveDroppedBranch` reads a whole gap in one step, and an answer to a state request repeats up to 9 own reveals | By reading |

Replay a seed with `oracle-sim trace SEED --period PERIOD`. Later changes of timing can make it pass without a fix.

## Sweeps of fresh seeds

| Version | Period | Seeds | Failed |
|---|---|--:|--:|
| First | 1 s | 5,178 | 9 |
| With finding 1 fixed | 500 ms; 1; 2; 3; 4 s | 500; 3,000; 500; 500; 500 | 1; 0; 0; 0; 1 |
| With findings 1 to 4 fixed | 500 ms; 1 s; 2 s | 1,500; 3,000; 2,000 | 1; 2; 0 |
| With finding 5 fixed too | 1 s | 5,000 | 2 |
| Before the change; with finding 1 fixed; final | Drawn from the seed | 2,500; 2,500; 3,000 | 0; 0; 0 |

No seed violated agreement or secrecy. Sweeps with overlapping rounds are not clean: about one seed in 2,000 misses a deadline.

A sweep of the final version at 1 s, 2,500 seeds from 9500000, twice failed to end within its limit of 140 to 150 s. In batches of 10 seeds, those from
9500240, 9501300, 9501320 and 9502320 exceeded 8 s, and the seeds from 9502330 were not reached. Run again later, three of those batches passed in 5 to 19 s. In the fourth, nine seeds passed at once, and 9501329 has 120 members with 21 twins and a flood. It is slow, and no loop: it had published 85 rounds without a violation when it was stopped after 13 minutes.
Seed 9500398 misses a deadline in recovery, and was not traced.

## Attacks that failed

| Attack | Result |
|---|---|
| Sign again in a later slot after a rollback | By reading: each honest commit is at least the slot's stamp, and every vote follows a quorum of commits. A stamp that lacks stored parents is only lower |
| Lower the fence in `getBounds` | By reading: each member has under W/3, so the others of an answering quorum exceed W/3. `lostLog` counts the own horizon, so the honest member that two quorums share always counts |
| Lose or mix records across resets of the log | By reading: records of later slots stay only within one incarnation and committee |
| Open a slot under the wrong committee, by equivocated commits or an unpublished approval | By reading: only the round with a quorum of commits can gather a quorum of approvals |
| Obtain a reveal early, also around a handover or a restart | By reading: `GetReveal` needs every earlier seal, and a restart exceeds each round that a quorum has voted for. A faulty member can copy the previous round's reports, which in late rounds are only two delays old |
| Cause a stale seal within budget | By reading: the inclusion rule keeps the timely quorum in the seal, which fixes its median |
| Shift the median with commits for old rounds, which are now valid | By reading: faulty weight is under half of any seal |
| Build a lasting backlog at 1 s with a faulty third | None in runs of 150 to 250 rounds, with links of up to 160 ms. The worst price age was 4.4 s, so the margin is small. No adaptive adversary was written for this |
| Halt a restart at 1 s | All 40 runs with a faulty third resumed. The longest pause was 15.7 s with equal clocks, and 35.6 s with clocks up to 15 s off. Both include a crash of 1 s |
| Grow memory across the window | By reading: buffers have fixed limits, and transfers and heights grow with K only. No sweep violated `bounded_work` |
| Make the period of 30 s worse | By reading, K = 1 keeps the earlier rules, but for the old-round commits above and the deleted rule that ended a backlog. No latency was compared |

## Changes to tests and checks

No limit at the default period was weakened. These checks are weaker at short periods:

- The simulator's workloads count a missed deadline from 5 s instead of from one period. `scenarios/production-attack-1s.toml` and KP15's test under attack have that deadline too. Invariant 8 allows it, and neither met the shorter one before.
- With `--period`, `mayAwaitRestart` excuses up to 17 s after the launch or a time beyond the budget. It needs a Byzantine or paused member, and one fenced member anywhere in the run.
  At first it hid finding 2. It now checks published rounds, unless the clocks are over a period apart, which includes the runs that start rounds early.
- Generated runs below 1 s with faulty members on long links require only progress.
- KP17's test omits the two rounds of the launch. The reviewer confirmed that the member is fenced there.
- The pacer's unit tests moved from 1 s to 5 s, so the rules of overlapping rounds have few unit tests.

The generator refuses the rollback of a third beside clock steps, and draws clock offsets independently of the committees. So the sweeps were unlikely to produce finding 1.
