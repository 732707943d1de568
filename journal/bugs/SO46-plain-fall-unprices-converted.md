# SO46: a plain fall unprices converted pairs until their rate has an order

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDirectQuoteOfAnotherPairConfirmsARate` (`internal/feed`)

A regression of the first [price guard](../price-guard.md). A converted move could not be told from a depeg in its own pair. Other pairs tell them apart; see SO42.
