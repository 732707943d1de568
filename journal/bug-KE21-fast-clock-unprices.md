# KE21: a fast clock prolongs abstentions

- **State:** open. With a fast clock, or timestamps that were once ahead, the jump of one vendor unprices a pair for longer.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestAmbiguousInputsLeaveAHealthyPairPriced`, `TestKnownTimestampThatWasAheadLetsNoiseUnpriceBusyBooks` (`internal/feed`)

It is the input of late vendors, and tolerating it caused KE6.

`TestStepsOfEitherClockLeaveNoDelay` (`internal/feed/liveness`) has the false delay as an expected failure. A later tester showed that one message dated 20 s ahead lets a noisy vendor unprice busy books, which then count as late by its clock. That lead decays at 500 ppm, so it lasts about 11 hours. No fix was tried.
