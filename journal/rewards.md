# A reward formula that copying cannot win

**Problem.** Operators could not compute a month's pay. `oracle members` is uncertified and covers 3,000 rounds. The formula must be computable by anyone from certified data,
and a member that abstains, widens its bounds or repeats old prices must not earn more than an honest one.

**Decision.** Points that never rise with distance or width, times the share of the certified estimate's moves that the member followed, per pair. [The manual](../docs/guides/rewards.md) has the rule.

A [review](review-vendors-and-codings.md#findings) later made an abstention count as a missed move (SO424). The figures below precede that.

## Options

[The script](scripts/reward-strategies_test.go.txt) runs 120 real feeds, each with 5 of 10 simulated vendors, on 400 order books in virtual time. Ten more members alter the report of member 0.
Each cell is a score relative to member 0, over 900 rounds of 1 s; and over 100 rounds of 30 s. Each ran once.

- *Closeness* pays 1 - error / 50 bps, as most oracles do.
- The *interval score* pays 1 - (width + 10 times the miss) / 200 bps. It is a proper scoring rule for bounds.

| Member | Closeness | Interval score | Points and tracking |
|---|---|---|---|
| Honest, lowest of 120 | 0.95; 0.95 | 0.84; 0.84 | 0.84; 0.90 |
| Honest, highest | 1.01; 1.01 | 1.12; 1.11 | 1.00; 1.00 |
| Abstains on half of the pairs | 0.50; 0.50 | 0.50; 0.50 | 0.50; 0.50 |
| Widens to 200 bps | 1.00; 1.00 | 0.00; 0.00 | 0.50; 0.50 |
| Widens by 10 codes | 1.00; 1.00 | 0.88; 0.89 | 1.00; 1.00 |
| Claims exact bounds | 1.00; 1.00 | **1.13; 1.13** | 1.00; 1.00 |
| Repeats the parent's estimate | **0.99**; 0.86 | **1.12**; 0.82 | 0.00; 0.00 |
| Repeats the grandparent's | 0.98; 0.78 | 1.09; 0.60 | 0.00; 0.16 |
| Repeats its own last report | 0.99; 0.86 | 1.00; 0.86 | 0.09; 0.00 |
| Extrapolates the last two estimates | 0.98; 0.78 | 1.09; 0.60 | 0.00; 0.17 |
| Adds or subtracts 12 bps at random | 0.77; 0.74 | 0.46; 0.46 | 0.48; 0.46 |
| Copies half of the pairs | 1.00; 0.93 | 1.06; 0.91 | 0.48; 0.47 |

At 1 s the previous median is about as good a guess as a real sample, so every formula on distance alone pays a member without sources nearly in full, or more.
The interval score also pays for hiding uncertainty, which is the opposite of what the bounds need. Only the rounds in which the estimate moves separate a source from a copy.

## What else was considered

| Idea | Why not |
|---|---|
| A penalty if the bounds miss the certified estimate | Widening then earns more than honest narrow bounds that sometimes miss |
| One tracking figure per member | A member's real pairs would pay for the pairs that it copies, so copying would beat abstaining |
| Followed minus missed moves | It would remove the random guesser's 0.47, but also pay nothing to an honest member that follows half of the moves. The guesser stays a known weakness |
| Floating point | Fused multiply-add differs between processors, and a remainder could then move a unit of the budget |
| Every round of a month | 29 GB at 30 s and 400 pairs, and about 9 TB at 1 s and 4,000, by calculation. A sample that depends on the last header cannot be predicted |
| Sums that the node keeps | They are not certified |

The honest members' range of 0.84 to 1.00 is wider than I expected. I did not trace which of coverage and tracking causes it.

## Cost

`BenchmarkAddRound` scores a round of 120 members in 0.65 ms at 400 pairs, and in 7.9 ms at 4,000.
`BenchmarkRewards` runs the whole command against a node in the same process, on 6 busy cores: 5.7 ms per round at 400 pairs, and 25 ms at 4,000.
That extrapolates to 1 and 4 minutes for the default sample. Compressed transcripts and a real link add to it, and I did not time a real month.
