# Wrong firm prices that were kept for their share

A model-made [review](review-bounds-and-restarts.md) showed that KE7, KE8 and SO211 give wrong firm prices by default, and that wide bounds or an honest age
would be right in the equal run too. Each rule had been kept because its fix costs firm prices. No share justifies a wrong price, so they are fixed.

Each fix was measured alone, in virtual time, with `TestNetworkAccuracy` (120 members, seed 880001, 2,000 results). [A patch](variants/feed-cost-scenarios.patch) adds the scenarios that
it lacks. No run had a wrong firm price.

## The last vendor of a rate (KE7)

A rate's last agreement counted as its second vendor without a time limit, and the last vendor's own direct book bounded the converted quotes.
Now that book neither implies the rate nor bounds them (`canBeConfirmedBy`), the rate has the agreement's age, and the agreement expires after 4 minutes, as any evidence does.

In `rate_outage`, four of ten vendors are converted, one direct vendor freezes, and the market falls. The same five vendors then have one vendor of the rate.

| Rule | Firm | Bounded | Same five: firm | Bounded | Missed liquidations |
|---|--:|--:|--:|--:|--:|
| Before | 96.65% | 100% | 85.00% | 99.00% | 122 |
| Independent direct books, and an age without a limit | 75.70% | 100% | 36.70% | 59.65% | 71,575 |
| **The same, and expiry after 4 minutes** | 96.50% | 100% | 36.50% | 52.20% | 71,575 |

The depeg scenario is unchanged. The cost for a committee whose members all share two vendors of a rate is large, and the manual now asks for three.

The review had proposed the age alone. That leaves the test's price firm and 11% off for 4 minutes. The second row was a surprise: few members have an old rate,
but a certified bound has the age of the oldest among its narrowest majority, so a few narrow and old reports remove firm prices. With the expiry no honest member sends those.

**Changed tests.** `TestKnownLastVendorOfARateConfirmsItWithItsDirectQuote` is now the regular `TestLastVendorOfARateDoesNotConfirmItWithItsDirectQuote`.
The case `crash` of `TestOneVendorContinuesARateOnlyNearTheLastAgreement` required a firm 80. It now requires bounds that contain 80 and 100, because a hidden rise of the rate is the same input.

## A crash just after a freeze (KE8)

A current quote ignored any jump by a factor over 3. That exemption is deleted: only errors that later orders have refuted now excuse a vendor.
This also closes a crash in all pairs at once, which had passed as outliers in 8 pairs. That count needs narrow bounds, which frozen books had only through the exemption.

A second case turned up on reading. The reversals of a right but wide book made it erratic, so two books that had just frozen ignored its fall of 15%.
Only the reversals of books narrower than the step of 50 bps count now.

| Scenario | Firm before | After | Bounded before | After |
|---|--:|--:|--:|--:|
| The freeze, with outliers | 88.25% | 88.00% | 100% | 99.65% |
| The same at real update rates | 79.90% | 79.70% | 99.65% | 99.45% |

With the same five vendors those shares are unchanged, as are all other scenarios.
The test's limit of 99.5% bounded results is unchanged. The second row misses it on this seed, and the default seed passes with 99.55% in both rows.
Over the whole frozen hour of seed 880003, with all three fixes, the firm share falls from 88.86% to 88.61%, and the bounded share from 100% to 99.98%.

| Not chosen | Result |
|---|---|
| Also delete the exemption of an erratic vendor | One noisy or flapping vendor unprices a busy pair (10 of 10 rounds for a flapping one), and five more tests of firm prices fail. A wrong vendor beside two frozen ones exceeds the tolerated faults (KE9) |
| [Also delete the rule for outliers in 8 pairs](variants/feed-without-outlier-rule.patch) | One vendor with wild outliers removes bounds, and two more tests fail. The crash in all pairs is covered without it |

**Changed tests.** `TestKnownBooksThatHaveJustFrozenIgnoreAThreefoldFall` is now the regular `TestBooksThatHaveJustFrozenCoverAThreefoldFall`.
`TestWildOutliersInOnePairLeaveBusyBooksPriced` required 5 firm rounds of 5. Its successor, `TestWildOutlierInOnePairUnpricesBusyBooksOnlyUntilTheirNextOrders`, has 3 of 5 for that input,
which is a crash after a freeze until the vendor is erratic. It has 5 of 5 if an order follows the outlier.

## Replicas at a first start (SO211)

A quote outvoted an initial contradiction with 9 books, or with exactly as many as the other vendor. The second clause is deleted.
Nine or more frozen replicas at each of two vendors still look like busy books, and the guarantees now say so.

In the first two rounds without history (200 results), the certified shares are the same before and after: 99.5% firm, or 98.5% with one vendor 3% wrong from the start,
and 97.5% and 94.0% with the same five vendors. All are bounded. Streams seldom have equal counts. Polled vendors do: one that is wrong from a first start now costs
two firm rounds at periods of 1 and 2 s, and one at 4 and 30 s. The rule does not apply after 4 minutes, so the other scenarios cannot change.

**Changed tests.** The input of `TestKnownFrozenReplicasOutvoteAsManyRightBooks` is now a case of `TestFrozenReplicasOutvoteNoQuietBookAfterAStartWithoutHistory`.
Three tests required a firm price in the first round beside a vendor that is wrong from the start, which is this bug's input:

| Test | Firm from round, before | Now |
|---|--:|--:|
| `TestSampleCombinesLiveSources/outlier among three`, continued as `TestOutlierAtAFirstStartIsIgnoredAfterNineBooks` | 1 | 3 |
| `TestVendorListedTwiceCountsOnce` | 1 | 3 |
| `TestSingleSourceOfARateHasOneVote`, with a stuck rate and two direct vendors | 1 | 2 |

`TestBoundsContainTheTruePriceBesideOneArbitraryBook` required narrow bounds after 3 books of each vendor, and failed for the same reason. Its vendors now have 9 books, and its limits are unchanged.
