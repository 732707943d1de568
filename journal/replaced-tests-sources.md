# Tests of the sources that interval fusion replaced

Each keeps its faults, unless the row says otherwise.

| Former test | Now | Change |
|---|---|---|
| `TestKnownFlickeringWideBookUnpricesAPairInATrend`, `TestKnownFlickerAfterAFallEvictsTheEarlierWideBook`, `TestKnownOverlappingWideBookHidesAFall`, `TestKnownWideningOfALockedBookUnpricesQuietBooks`, `TestKnownMedianOfDispersedVenuesIsOver50BpsOff` | `TestFlickeringWideBookLeavesAPairInATrendPriced`, `TestFlickerAfterAFallDoesNotHideIt`, `TestOverlappingWideBookHidesNoFall`, `TestWideningOfALockedBookLeavesQuietBooksPriced`, `TestBoundsCoverDispersedVenues` | Fixed |
| `TestAmbiguousRandomCasesSetNoWrongPrice` | `TestFaultsThatResembleAHealthyMarketSetNoWrongPrice`, `TestKnownActiveBooksFollowAFrozenRate` | Three of four seeds are fixed |
| `TestBusyVenuesThatDisperseInACrashArePricedWithinTheirRange`, `TestFiveDispersedVenuesGiveACentralPrice` | `TestBusyVenuesThatDisperseInACrashGiveAnEstimateWithinTheirRange`, `TestFiveDispersedVenuesGiveBoundsAroundTheMarket` | Bounds instead of firm prices |
| `TestBooksSetThePriceByTheirWidth`, `TestOneArbitraryBookMovesNoPriceOfNarrowBooksBy50Bps` | `TestBooksSetTheBoundsByTheirWidth`, `TestBoundsContainTheTruePriceBesideOneArbitraryBook` | Bounds |
| `TestCrossedBooksAreNoDispersedVenues` | `TestTwoBusyBooksSetTheEstimateBesideTwoThatFrozeInAFall` | The right price instead of none |
| `TestWideRateHidesNoOutvotedVendor`, `TestQuietQuoteVotesUntilMaxUnchanged` | `TestWrongConvertedVendorWidensQuietBooksOnlyByItsError`, `TestQuoteWithoutAnOrderIsQuietUntilMaxUnchanged` | They asserted internals of the vote |
| `TestDepegWithoutARateLeavesDirectBooksPriced` | `TestKnownDepegOfAWideRateWidensQuietDirectBooks` | SO137 is open again: bounds, but no firm price |
| `TestWidenedThinPairsSurviveTheOutageOfOneVendor`, `TestKnownThreeHealthyVendorsLeaveThinPairsUnpriced` | `TestThinPairsKeepTheirBoundsInAnOutageOfTheBusiestVendor`, `TestThreeHealthyVendorsBoundEveryPair` | Default validators |
| `TestHistoryIsNotSavedDuringARound` | `TestHistoryIsSavedBetweenRounds` | It required the missing save |
| `TestKnownKrakenTickerWithoutSizeChangesShowsNoActivity` | `TestCancellationWithTheLastTimestampShowsNoDelay` | A recording refutes its fault |

Under their old names:

- `TestSampleCombinesLiveSources`, `TestSupersededQuoteConfirmsOnlyASmallMove`, `TestMaxSpreadOfASourceAppliesOnlyToItsBooks`, `TestBidAndAskGiveTheMidpointWithinTheSpreadLimit`, `TestConfigurationOverridesThePolicyFile` and `TestThinConvertedQuotesAreNotMultipliedByALaterRate` have new expected values, mostly because a local limit no longer makes a price firm.
- The safety model lets a book that froze before a rise still bound the price from below, and likewise for a fall. That is weaker than before.
- **Coverage limits that fusion misses** are bounded expected failures of [SO280](bug-SO280-fewer-firm-reports.md). The healthy market's limit on excused abstentions became a floor on its overall share.
