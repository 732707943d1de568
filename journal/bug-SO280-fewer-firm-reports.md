# SO280: interval fusion gives fewer firm reports in quiet markets

- **State:** open. One validator has fewer firm reports than under the vote: 83% instead of 87% with three healthy vendors, 96.7% instead of over 97.9% with five, and mostly none in the first round of a polled vendor with varying errors.
- **Found by:** the evaluation of interval fusion
- **Test:** `TestHealthyPairsArePricedAtRealUpdateRates`, `TestQuietPairsStayPricedAcrossACleanRestart`, `TestPolledVendorWithVaryingErrorsUnpricesNoBusyPair`

[The design note](interval-fusion.md) has the options that were tried.
