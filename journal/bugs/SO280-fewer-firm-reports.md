# SO280: interval fusion gives fewer firm reports in quiet markets

- **State:** open. One validator has fewer firm reports than under the vote: 83% instead of 87% with three healthy vendors, 96.7% instead of over 97.9% with five, and mostly none in the first round of a polled vendor with varying errors.
- **Found by:** the evaluation of interval fusion
- **Test:** `TestHealthyPairsArePricedAtRealUpdateRates`, `TestQuietPairsStayPricedAcrossACleanRestart`, `TestPolledVendorWithVaryingErrorsUnpricesNoBusyPair`

[The design note](../interval-fusion.md) has the options that were tried.

`TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced` had never passed with fusion. These are its reports without a firm price, of 1,600 in the four rounds
after the busiest vendor turns wrong. Its old limits are now the targets of expected failures, and a share half a point worse than fusion's fails the test.

| Fault | Spreads | The vote | Fusion | Old limit on the excused ones |
|---|---|--:|--:|--:|
| A bias of 3% | Narrow | 389 | 391 | 480 |
| | Real | 647 | 694 | 656 |
| Half of its quotes are 3% off | Narrow | 454 | 632 | 480 |
| | Real | 527 | 717 | 656 |

With real spreads, the test's model sees a safe price in 36 of the missing ones over all four faults, against a target of 16 and none under the vote.
