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
- **Coverage limits that fusion misses** are bounded expected failures of [SO280](bugs/SO280-fewer-firm-reports.md). The healthy market's limit on excused abstentions became a floor on its overall share.

An independent model-made [review](review-bounds-and-restarts.md) has checked this file against the diff of every changed test.

- `TestBidAndAskGiveTheMidpointWithinTheSpreadLimit` expected no price on both sides of `max_spread_bps`, so it no longer tested that limit. It now checks the estimates, and has a case above the limit.
- What remains of KE8 had no expected failure. It is now `TestKnownBooksThatHaveJustFrozenIgnoreAThreefoldFall`.
- `TestHistoryIsSavedBetweenRounds` still forbids a save during a round, and `TestPostponedSaveIsNoEvidence` still starts from a file that is five minutes old. Both are as strict as before.
- The coverage limits of SO280 and the safety model remain weaker. No limit on a wrong price was raised.

[The fixes of three wrong firm prices](wrong-firm-prices.md) list the tests that they changed.
