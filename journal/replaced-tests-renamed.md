# Tests of 9cdf2d5 that no other list names

The [comparison](review-compaction.md#deleted-tests) found these tests in no other `replaced-tests-*.md`, by name or by file.

| Test of 9cdf2d5 | Now covered by |
|---|---|
| `TestMerklePathsVerifyForAllSizes`, `TestMerklePathRejectsEveryChange` | `TestFormat1MerklePathsVerifyForAllSizes`, `TestFormat1MerklePathRejectsEveryChange`; for format 2, `TestMultiproofCertifiesResultsByPermanentID` |
| `TestUnparsableRequestGetsAJSONError` | The same test again. Commit e10030d53 gave up the JSON body and the CORS header of that answer, and 807f0d20 restored them |
| `TestAnswerThatSkipsMinRoundCarriesItsHeader` | History proofs replace that header: `TestLatestValuesProveEveryRecentCheckpoint` |
| `TestKnownLastVendorOfARateConfirmsItWithItsDirectQuote` | `TestLastVendorOfARateDoesNotConfirmItWithItsDirectQuote` |
| `TestKnownFrozenReplicasOutvoteAsManyRightBooks` | A case of `TestFrozenReplicasOutvoteNoQuietBookAfterAStartWithoutHistory` |
| `TestWildOutliersInOnePairLeaveBusyBooksPriced` | `TestWildOutlierInOnePairUnpricesBusyBooksOnlyUntilTheirNextOrders`. It is weaker, with 3 firm rounds of 5, [by decision](wrong-firm-prices.md) |

These tests are in files that were deleted with the recovery handshake, but their faults do not depend on it:

| Test of 9cdf2d5 | Now covered by |
|---|---|
| `TestBlockRecordHoldsExactlyTheEntriesThatTheFrozenRecordLacks` | `TestBlockRecordHasOnlyTheEntriesThatTheFrozenSetLacks` |
| `TestResetKeepsTheUnwrittenVotesOfItsRound` | `TestVotesOfARoundPrecedeItsStorage` |
| `TestAnswerWithAnotherNonceIsRefused`, `TestOneLateAnswerPerPeerIsKept` | `TestOnlyTheFirstAnswerToTheCurrentNonceCounts` |
