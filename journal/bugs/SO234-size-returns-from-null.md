# SO234: a size that returns from null counts as a new order

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestReturnOfAMissingSizeIsNoOrder` (`internal/feed`)

The rest of SO202: 100 for 85. A null or absent size was 0, so the sizes 7, null, 6 contained an increase. A book now records which sizes are missing, and the return of one is no order.

**Cost.** A real order in that update is missed.
