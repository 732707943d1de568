# SO41: a wide book with a flickering ask unprices busy books

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWideBookWithAFlickeringAskUnpricesNoBusyPair` (`internal/feed`)

A regression of the first [price guard](../price-guard.md). Its flicker evicted its path, and an unknown path counted as a rejection. Current books are exempt. SO72 is the rest.
