# SO23: a halted market votes through a second source

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHaltAppliesToEverySourceOfItsVendor` (`internal/feed`)

A halt removed only the quote that reported it. It now removes all quotes of that vendor and market.
