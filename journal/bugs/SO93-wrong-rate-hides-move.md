# SO93: a wrong vendor of a rate hides the move of a converted quote

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWrongVendorOfARateHidesNoMoveOfAConvertedQuote` (`internal/feed`)

A regression of SO81, which no release had: 100 for 92. The vendor that stayed at the peg stood for the rate, so the converted quote fell from 111 to 102, toward the frozen books. No choice of one vendor is right in every case. Any move of such a quote now requires later orders in the others. The script passed once without this fix, and the test did not.
