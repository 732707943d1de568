# SO113: a converted quote shows no move while its rate has never been observed

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead
- **Test:** `TestMissingRateHidesNoFallOfAConvertedQuote` (`internal/feed`)

100 for 97 beside two frozen books, in virtual time. The quote had no value, so every check skipped it. The rule of SO105 needs none, and now applies.
