# SO8: an earlier jump disables the jump check

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestEarlierJumpDoesNotDisableTheDisputeOfALaterOne` (`internal/feed`)

One sum of all jumps hid which vendor had jumped: 150 for 60. A quote now keeps 8 jumps, and the sums since each one are compared.
