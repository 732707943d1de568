# KE21: a fast clock prolongs abstentions

- **State:** partly fixed. [The steps of wide books no longer widen busy streams](../source-limits.md#a-fast-clock). Against a contradicting book, a fast clock still dates orders too early.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestKnownAmbiguousInputsUnpriceAHealthyPair`

It is the input of late vendors, and tolerating it caused KE6.

`TestStepsOfEitherClockLeaveNoDelay` (`internal/feed/liveness`) has the false delay as an expected failure. A later tester showed that one message dated 20 s ahead lets a noisy vendor unprice busy books, which then count as late by its clock. That lead decays at 500 ppm, so it lasts about 11 hours. No fix was tried.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
