# SO91: a volatile rate makes a healthy converted quote noisy

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestVolatileRateMakesNoHealthyQuoteNoisy` (`internal/feed`)

A regression of SO77, which no release had: 100 for 88. Old reversals were converted at today's rate. Those up to the rate's last move no longer count. The test has one pair, so the threshold of SO90 also passes it.
