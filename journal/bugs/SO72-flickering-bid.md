# SO72: a wide book with a flickering bid unprices narrow ones

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFlickeringWideBookLeavesAPairPriced` (`internal/feed`)

73 of 100 results had no price, and now none. Sixteen moves evicted its path, and an unknown path counted as a rejection. The path now keeps the highest bid and the lowest ask of the moves that it evicted in the last 30 to 60 s. A book whose last order is older still abstains.
