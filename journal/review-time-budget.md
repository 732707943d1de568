# Review of the time budget, the scheduling rounds and the large rounds

A model that wrote none of these changes reviewed them at ded254b3, in 25 minutes on 4 shared cores. None needs a revert.

| Change | Result |
|---|---|
| 0116d181, scheduling rounds | [CO910](bugs/CO910-dropped-change-is-scheduled-unseen.md), fixed. By reading, every epoch length keeps a scheduling round in which a change is due |
| 58b9b022, jumps and transcripts | [ST911](bugs/ST911-large-transcripts-are-never-repaired.md), fixed |
| ef9760e8, time budget | No late round and no exclusion in the attacks below |
| 7ecba18d and ddf597af, large reveals | No find, by reading and in the search with 16,000 pairs. Not run on real TCP |
| 3586b31f, coded copies | No find, by reading only. Copies and references share one ordered queue, and a copy decodes into a clone |
| 82c81aec, prepared samples | No find, by reading only. A report can be evaluated for an instant up to 40 ms before its sample |

## What was run

| Test | Count | Result |
|---|---|---|
| `oracle-sim search --seed 910001`, before the fixes | 8,391 runs | No violation |
| The same with `--seed 910002 --members 13 --pairs 16000` | 187 runs | No violation |
| Generated seeds from 9100000 and 9200000 that have a second committee: 4 to 7 members, 1 s and 500 ms, epochs of 6, 7, 10 and 20 rounds, jumps from 4 rounds | 936 runs. A sample of 28 had 31 handovers | One late round, see below |
| 4 Byzantine members of 13, with and without a pair that needs one of them: 500 ms, 1 s and 5 s, delays of 100 ms | 72 runs of 50 rounds | No late round. That pair raises the highest age at 1 s from 2.0 to 3.6 s |
| The same at 1 s, 10 s and 30 s, with delays of 140 ms and skewed clocks | 36 runs of 30 rounds | No violation. At 1 s, from 3.0 to 4.4 s, of a deadline of 5 s |
| A devnet with three damaged transcripts | 13,000 pairs before and after the fix, and 11,000 before it | ST911. The other two cases repair them within 5 s |
| Mutants of the fix of CO910, by hand | 11 | All caught |

## Changed tests

None is weaker in what it still promises.

- The two regression tests of CO312 have their original limits, workloads and seed. Its new expected failure has epochs of 4 rounds, where every round is a scheduling round.
- The former expected failure of KP7 is now a regression test with the same delay, and the new one has a longer delay.
- The tests of `blocksync` got periods at which the new limit does not apply. None had a repair at a short period, so they missed ST911.
- `TestPairWaitLimitLeavesTimeForTheRemainingSteps` allows 0.5 s around 0.85 s, where the test that it replaces had exact values.

## Leads that were not followed

- **A split between two rounds after a stalled launch.** With 4 Byzantine members of 13 (all behaviors, a flood rate of 2), 500 ms and delays of 100 ms, the first rounds are about 2 s overdue.
  In the seeds 910004, 910111, 910115 and 910176, of 200, the round after a skipped one then omits up to 4 honest members. In 910115, those commit 200 ms before the others, probably for the skipped round.
  The checker accepts that so soon after a stall. 002b10e6 had 1 such seed of 200, at another step. All four also occur without the budget's limit, and without the fix of CO910.
- **Seed 9200132** (6 members, 1 s, with epochs of 6 rounds and jumps from 4) has a late round 17 after a recovery, also at 002b10e6. It resembles CO314.
- **The generator's epochs** have 1, 2, 3, 4, 8 or 12 rounds. Only the last two have rounds that are no scheduling rounds, and no search found CO910.
- **A repair while the rounds always overlap** seldom finds a peer between two rounds. On an overloaded devnet, 1 transcript of 3 was replaced in 40 s. The rule is that of 0.3.0.
- **A copy of one pair** makes `DecodeCopy` clone a reference of up to 116 kB, and is charged as 8 KiB. By calculation, all non-members together can cause 240 MB/s of allocations.
- A timely member's certificate behind a full socket on real TCP, and a pause that splits the honest members' remaining quotas.
