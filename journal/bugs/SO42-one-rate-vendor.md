# SO42: converted pairs lose their price while a rate has one vendor

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDirectQuoteOfAnotherPairConfirmsARate` (`internal/feed`)

A regression of the first [price guard](../price-guard.md). A converted quote needed a direct one of its own pair. A continued rate now counts as confirmed at its last agreement, or when the direct and converted books of any pair last implied it within 10 bps. The last vendor cannot confirm it with its own direct quote.
