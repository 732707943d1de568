# SO105: the spread of a rate without a price hides the fall of a converted quote

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSpreadOfARateHidesNoFallOfAConvertedQuote` (`internal/feed`)

A regression of SO92, which no release had: 100 for 97. The converted book took the spread of the rate, and so still contained the frozen ones. A move of the quote in its own currency now requires later orders in the others, whatever the rate does.
