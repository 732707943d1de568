# SO1, SO2, SO3, SO7, SO8, SO9a, SO13, SO20, SO21, SO23, SO27, SO28, KE1, KE2, KE3, KE4, KE5, KE6, KE7, KE8, KE9, KE10, KE11, KE21, KE22, KE23: frozen, halted, late or wide quotes set wrong prices, and healthy pairs lack one

- **State:** open. Frozen quotes can be certified, such as 100 for a true 80.
- **Found by:** independent testers and reviewers (models)
- **Test:** no expected-failure tests yet; 72c5ab3 has cases for most KE entries, in `internal/feed/known_prices_test.go`

Most share one cause: something that is no evidence of a current market renews a quote. Testers added four: a mover's widening book restores superseded quotes (SO21), a halted market votes through its vendor's poll (SO23), a quiet quote of a late source is live (SO27), and past outliers count as a crash (SO28).

## The attempt that was undone

72c5ab3 kept evidence with each book, and abstained unless two current books bound the price. 85739d8 corrected it. Both are undone, because the tests failed and a tester (a model) found regressions. Start the next attempt from them.

| What failed | State at 85739d8 |
|---|---|
| `TestHealthyPairsArePricedAtRealUpdateRates`, `TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced`, `TestDevnetHandsOverResumesAndStopsItsChildren` | Fail. Three healthy vendors priced 88.5% |
| SO49: an outlier that ends in two steps revives frozen books | 100 for 80; `isOwnValueConfirmed` with `crashRatio` abstained |
| SO40: one vendor with varying errors unprices busy books | Fixed for streams; 7 of 30 with polls |
| SO41, SO43: a wide book unprices busy books, or restores frozen ones | Fixed |
| SO42, SO46: converted pairs lose their price with one rate vendor, or in a plain fall | Open |
| SO44, SO45: a restart unprices quiet pairs; a constant peg expires | Open |
| Nine changed tests or fixtures were less strict; three hid SO42, SO44 and SO45 | Restored by the undo |
