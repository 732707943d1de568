# SO144: the widening of a rate cancels a real fall

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWideningOfARateCancelsNoFall` (`internal/feed`)

100 for 97 beside two frozen books. SO137 took a change of the rate's midpoint for a move, although only its ask had widened. A rate now cancels a move only if its spread is about the same.
