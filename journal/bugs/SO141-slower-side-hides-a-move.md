# SO141: the slower side of a wide book hides its move

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSlowerAskHidesNoFallOfAWideBook` (`internal/feed`)

The rest of SO112: 100 for 98.7. Both sides had to move by 20 bps, and a flicker held the ask back. Now the leading side must, and the other must only move in the same direction. A first version took a rounding error for that move, which `TestFlickerOfOneSideIsNoMove` showed.
