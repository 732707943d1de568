# SO600: the interval of an inverted wide book excluded its own bid

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestBoundsOfInvertedWideBooksContainTheMarket` (`internal/feed`)

Two of three vendors quoted USD/TRY at 40 to 60 while the market stayed at 40. The bounds of TRY-USD were 398 bps too low, and the example engine closed 5,171 of 100,000 accounts.

The midpoint was inverted, and the half spread `h` was then applied to it: `(1 ± h) / mid` instead of `1 / (mid * (1 ∓ h))`. `Term.getBookAt` now inverts each side.
The dispute of a jump had the same mistake in its test for a price inside the other book, and now uses that function. The fix has no cost.
