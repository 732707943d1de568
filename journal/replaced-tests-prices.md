# Tests that the sound price rules replaced

All are in `internal/feed`. [The rules](sound-price-rules.md) withhold a firm price in inputs that a frozen market can also produce.
Each test below but those of the last row keeps its input, and each still rejects every wrong price. Where it required a firm price, it now requires bounds around the market, or states the higher count.
Most rows are therefore costs of the rules: the old tests were not wrong, and the new ones are weaker. An independent [review](review-tests-after-0.3.0.md) (a model) found the old expectation wrong only in
`TestClosedMarketHasNoPriceAndIsNoFault` and `TestWildOutliersOnManyPairsLeaveAQuietPairPriced`, and no test below that accepts a wrong price which it rejected before.
That review also lists two tests of the new rules that were loosened later.

| Test | Rule | Before | Now |
|---|---|---|---|
| `TestOneFaultyVendorDoesNotMoveTheReport` | 1a | Every pair is firm beside outliers by 1,000 in half of the quotes | A pegged pair may have only bounds, which must contain the market. The other six faults are unchanged |
| `TestWildOutliersOnManyPairsLeaveAQuietPairPriced`, now `TestBoundsOfAQuietPairCoverAWildOutlier` | 1a | Firm 100 | No firm price, and bounds that contain 100 and the outlier |
| `TestBackdatedOutliersLeaveQuietBooksPriced`, now `TestKnownBackdatedOutliersUnpriceQuietBooks` | 1a | Firm 100 | An expected failure of SO142: an abstention |
| `TestNoisyVendorLeavesBooksWithFewOrdersPriced`, now `TestKnownNoisyVendorUnpricesBooksWithFewOrders` | 1a | At most 2 reports are not firm | 227, an expected failure of SO83. Each must have bounds around the market |
| `TestNoisyStreamLeavesAPolledRatePriced`, now `TestKnownNoisyStreamUnpricesAPolledRate`; `TestKnownNoiseOfBothSignsUnpricesConvertedPairs` | 1a | 0 and 9 of 16 | 16 and 16, expected failures of SO134. Each must have bounds around the market |
| `TestDipsBetweenPollsMakeNoStreamNoisy`, `TestNoiseInOtherPairsExplainsNoUnobservedDip` | 1b | Firm 100 after the dips, and no price after the fall | Bounds around 100, and then no price and bounds around 97 |
| `TestKnownTimestampThatWasAheadLetsNoiseUnpriceBusyBooks` | 1b | Bounds of at most 135 bps | 940 bps |
| `TestNoisyVendorOfARateLeavesDirectBooksPriced`, now `TestKnownNoisyVendorOfARateUnpricesDirectBooks` | 1c | 0 of 15 | 9, an expected failure of SO92. Each must have bounds around the market |
| `TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced` | 1b, 1d | The model calls a price safe one order after a dissent. Not firm: 394, 697, 635 and 720 of 1,600; 36 safe ones | Two orders. 682, 1,008, 678 and 775; 46. With narrow spreads, 5 safe prices may be missing instead of 4. Under the old model, 124 were missing after the bias |
| `TestReplayOfTheDepegRecording`, three markets | 1d | 4.6% of the BTC reports have no safe price | 5.3% |
| `TestQuietPairsStayPricedAcrossACleanRestart` | 2 | 487 of 8,000 are not firm, 83 of them safe | 640 and 88. The model needs one order after the restart beside a stream without snapshots |
| `TestClosedMarketHasNoPriceAndIsNoFault` | 2 | Firm at the instant of the opening | No price then, and firm one round later. The firm price was SO606 |
| `TestCrashAndDepegAreReportedInTheNextRound` | 3 | A gap by a factor of a million is firm in the next round | Those pairs need bounds around the market for three rounds, and are firm from then on. The depeg must be firm at once, as before |
| `TestSlowSourceIsPolledEarlyEnough` | 3, 4 | A gap from 100 to 1 is firm in the next round | The next round has the estimate 1, which shows the timely poll, and the third is firm |
| `TestSlowVendorsWithOneOutageKeepTheirPrices` | 4 | 97% of the safe prices and 93% of all are firm | 95% and 91% |
| `TestStalenessDetectionAndFalseAbstentions`, `TestIrregularSamplesOfABusyQuoteArePriced` | 4 | Their counters made the price double within a second, or jump by 1% at a wrap | The prices change at every poll, but slowly. The limits are unchanged |

These are stricter than before:

- `TestAmbiguousInputsSetNoWrongPrice`: KE9 and SO73 are regression tests, with bounds that contain the market.
- `TestKnownActiveBooksFollowAFrozenRate` (KE7): its seed joined `TestFaultsThatResembleAHealthyMarketSetNoWrongPrice`.
- `TestWildOutlierInOnePairUnpricesBusyBooksOnlyUntilTheirNextOrders` expects a firm price from the second outlier on, instead of the third.
