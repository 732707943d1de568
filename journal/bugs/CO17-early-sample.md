# CO17: a round that starts early has no price for any pair

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSampleThatComesEarlyHasAPrice` (`internal/feed`)

In `early_sample_unprices_round`, clocks were 6 s apart, and a returning member moved the pulse forward. At 30 s nothing was polled for 20 s before the expected sample, a response counts for about 10 s, and the pacer gives 300 ms of notice. Vendors that need 400 ms were all `expired`.

A source is now also polled whenever its quotes would expire before the next planned poll. The first version recorded those polls like any other, and failed `TestPairThatChangesEverySecondIsUnpricedSoonAfterItFreezes`: 32.5 s against 30 s. The second used a standby response only for an early sample, which caused SO51.

Keeping responses for longer would make prices older, and waiting for a poll would let a slow vendor delay the round.

Cost: 5 polls a round instead of 3 at 30 s, and 4 at 10 s. `TestPollsPrecedeTheSampleAndAvoidAgreement` allowed 2 or 3, which cannot cover such a period. It now requires the exact number for each period.
