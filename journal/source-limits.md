# What the sources can establish

All reviews here are model-made, and all figures are in virtual time.

## Review of SO420 to SO426

The reviewer wrote none of [those fixes](review-vendors-and-codings.md), and looked for a wrong firm price or bound under default settings.

**SO540.** The fix of SO421 covered a missing quote only if its group kept another vendor. With the committee's asset at one vendor and another asset at two,
a discovery during which the right vendor had no bid, a book over 20% wide or no listing saw one group, and mapped it. The validator then reported a firm 7 for 1,
also against the operator's own entry, and after an earlier run had excluded all three. Now the selected group must outvote each source without a price as if it disagreed,
so a missing quote decides no more than the worst quote. An unlisted symbol counts only if the operator mapped it or a conflict excluded it.
The cost: a dead default symbol blocks the mappings of a pair without two other default symbols, until the operator maps one or excludes the dead one. The table names that source.

| Fix | Read for | Result |
|---|---|---|
| SO420 | An agreement that is dated by the last vendor's own direct book, a wide agreement, an abstention of the last vendor | `ImpliedAt` is computed again in each sample, without that vendor. Wide bounds stay in the hull, and an abstention continues nothing |
| SO422 | Every use of a date that omits the cache's 20 s; a configured URL | Only the end of a suspicion omits it. That needs all other vendors frozen, and the age still has the 20 s. The preset keeps them with any URL |
| SO423 to SO426 | The diffs only | Nothing found. They decide no price |

## A fast clock

Three targets for firm prices were missed, and [the earlier analysis](interval-fusion.md#what-limits-the-firm-share) attributed that to the steps of wide books.
But in the frozen hour every book has an order each second, so each should have refuted those steps. Two fifths of the members have a clock that is 7.5 or 15 s fast.
For them every timestamp is that old, so no quote was ever current (KE21), and a majority then needed nearly all other members.

Seed 880003, 100 pairs and 30 rounds:

| Rule | Firm | Beside an abstaining third | At real update rates |
|---|--:|--:|--:|
| Before | 86.2% | 65.1% | 81.0% |
| Before, without fast clocks | 90.9% | 77.1% | 88.4% |
| **Against a stream that agrees, a quote is current without the constant delay that both have** | 90.9% | 77.1% | 87.9% |
| Also date its last order later by that delay | 90.9% | 77.1% | 88.4% |

The last row was not kept: it gains half a point, and would misdate an order from before a step of the local clock.
The evidence age keeps the delay, because every vendor may really be late. Polls, streams without timestamps and a lag that began later are unchanged.

**What the rule assumes.** A fast clock gives the same input as this case: two narrow books have been late since the validator's start, every right book is wide,
and its vendor's clock is slow by as much. A move inside that spread is now missed for the length of the delay. That takes three faulty vendors, and a member with a slow clock
has always missed it. Two late vendors with fresh timestamps hide a move of any size. With one wrong vendor or any frozen ones, the delay that a right vendor shares is the local clock's.
In six scenarios with equal vendors (seed 990001), none of 36,000 reports was firm with a fast clock and not firm with a right one.

The review found [a wrong price of converted books](review-source-limits.md#the-rule-for-a-fast-clock), which no longer have this allowance. The rule does not apply to a book that contradicts the quote, because the same three faults would then hide a crash. That part of KE21 stays open.

## Equal inputs

A missing price is an assumption only if another cause gives the same input, and makes that price wrong. `indistinguishable_markets_test.go` builds each input from
two or three models: a true price, and vendors that are right, wrong or frozen. It requires that

- every book of a right vendor contains its model's true price, in all pairs;
- each model has only tolerated faults: one wrong vendor, or frozen ones beside a right one. A book that has been frozen for over 4 minutes counts as absent;
- the feeds receive identical books, and give identical reports;
- no price is within 50 bps of all true prices.

KE22, KE24, SO143, SO213, SO272 and SO274 meet that. SO282 has the same test on reveals. The four tests of SO143 to SO274 replace the expected failures with the same books.
In SO213 the bounds cover twice the step of the bid, so they reach 98.97, and the second model falls to 98.98. A fall to the bid of 98.5 would be missed by 48 bps.

[The review](review-source-limits.md#equal-inputs) rejected the proofs of SO213, SO272 and SO274 and a part of KE24, which are open again.

The others stay open, because their inputs have no such model:

| Bug | Why | A fix would need |
|---|---|---|
| SO83, SO134 | Later orders have refuted the noisy vendor. It is right now only if it has just recovered while two others froze | A wider exemption for noise, which has caused four wrong prices |
| SO92 | The direct books have had orders since the noise began, so both would be wrong | The same |
| SO137 | The quiet pair alone could be frozen in a rally, but the test's busy pairs fix the rate to 2 bps | A value for the implied rate, which today only dates it |
| SO142 | One backdated fall equals a step of the vendor's clock after a freeze. The test repeats it in 13 pairs and 3 rounds, and bounds of 97 and 100 would be right in any case | The skipped book in the history, which keeps only its time |
| SO280 | By definition the test's model finds a safe price | Not one rule |
| SO283 | [A wider bound would have a recent age](bugs/SO283-one-member-ages-the-bounds.md) | A trade of width for age |
| KE21 | Its other cause has three faulty vendors | See [above](#a-fast-clock) |

## Wide books on one side of a dispersed market

**SO541.** The check of the rule for fast clocks ran the dispersed crash with the same five vendors on 24 new seeds from 993000. Bounds missed the market by 51 and 44 bps in two of them,
with the earlier code too. In seed 993020 the books were at -117 to -109, -182 to -94, -235 to -51, -113 to -24 and -145 to 41 bps. They all overlap, so SO281's least width was zero,
and the bounds covered only their midpoints. Similar books gave a firm price about 80 bps off in the new test. An overlap shows that the dispersion spares a pair only if the books are narrow.

| Option | Result |
|---|---|
| Cover all books entirely | Not built. The p99 width of about 340 bps would grow by up to 190, past 5% |
| **The least width is also that of all live books together, up to 2%** | On those 48,000 results, under each attack, the largest miss is 16 bps. The bounded share, and the median and p99 of the width, are unchanged |

The cost: while venues are dispersed, a pair that the dispersion spares has no firm price if one of its books is over 100 bps wide.

## What the remaining results consist of

[A patch](variants/feed-non-firm-results.patch) classifies each certified result of the frozen hour. It also certifies the reports of *ideal* members, which know the true price and the frozen vendors,
see no outlier and widen nothing. They still need two vendors for each bound. That is the ceiling for an accurate estimate, to within half a point: a median can lie nearer the middle of its bounds than the truth.
These are percentages of the 48,000 results of seed 992003. *Off center* means bounds at most 100 bps apart, of which one is over 50 bps from the estimate.

| Case | Firm before | Firm | Ideal | Off center | 100 bps to 5% wide | Over 5% | Too old | No estimate |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The frozen hour | 93.59 | 95.91 | 96.26 | 3.58 | 0.49 | 0.00 | 0.00 | 0.02 |
| Beside an abstaining third | 75.42 | 83.86 | 85.42 | 8.80 | 5.62 | 0.80 | 0.00 | 0.93 |
| At real update rates | 85.05 | 88.29 | 96.26 | 7.05 | 4.11 | 0.05 | 0.38 | 0.11 |
| The same five vendors | | 54.38 | 54.27 | 12.74 | 31.57 | 0.93 | 0.00 | 0.39 |
| The same five at real update rates | | 52.94 | 54.27 | 12.27 | 26.25 | 0.96 | 0.62 | 6.96 |

That seed meets three targets, and met two before, so one seed proves nothing. Eight more were run for the whole hour with 100 pairs (992004 to 992011), before the fixes of SO590 and SO541.
Those fixes change no figure of the freeze on seeds 992001 to 992003.

| Target | Mean of nine seeds | Seeds that meet it | Ideal | Verdict |
|---|--:|--:|--:|---|
| 95% firm | 92.9% | 2 | 93.1% | Missed, and at the ceiling. Only an estimate away from the narrow books would add the 5 points that are off center. That was [tried, and gave a wrong price](interval-fusion.md#moves-of-wide-books) |
| 75% beside an abstaining third | 79.0% | 8 | 81.2% | Met on average |
| 85% at real update rates | 84.9% | 4 | 93.1% | Missed. Quiet books widen by the steps of wide ones. Letting any later order refute those made a fixed seed wrong again |
| 99.5% bounded with the same five vendors | 98.7%, one seed | 0 | About 99% | Missed. One of the two remaining vendors sends an outlier in 1% of its quotes, and that is also a crash just after a freeze (KE8). The 0.39% without an estimate are not traced |

## Expected failures

Each expected failure of the feed now also asserts today's result: a count, a share, the width of the bounds, or the round in which the price returns. The market's package has none,
and its floor for three healthy vendors rose from 70% to 88%. The limits that several seeds or periods share keep up to about 3 points of slack.
Two mutations of `newPairReport` were run with `-long` and the recordings: no estimate, and a lower bound that is 1% lower. Each failed all 48 cases, in 26 tests, that log an expected failure.
The expected failure in `liveness` makes no report, and bounds its delay instead.

`make accuracy` passes. With `-first-seed 991000` it has no wrong price or bound, but eight floors on the share of polled markets fail, by up to 4 points.
The same eight fail before these changes, because the floors fit the default seeds. They were not lowered.

## The lab's scenarios

Each ran once on real processes, scaled down, before the fixes of SO590 and SO541. None had a wrong price, a wrong bound or a wrongful liquidation, and no limit was changed.

| Scenario | Run | Result | Why |
|---|---|---|---|
| `market-frozen-vendors` | 16 validators, 5 of them faulty, 36 rounds, no restarts | Fails: 43% without a price, 179,576 missed liquidations | SO282. With three vendors each, some honest members abstain, so the bounds reach the faulty members' price |
| `market-frozen-hour` | Its first 32 rounds | Fails: 77 missed liquidations, none at 200 bps | Its limit of zero precedes the count of insolvent accounts whose bounds allow a healthy price. No rule can meet it beside wide books |
| `market-crash-dispersed` | 16 validators | Passes | With 120 on one machine it had [missed deadlines](main-job.md) for lack of cores, and would again |
