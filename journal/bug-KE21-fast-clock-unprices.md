# KE21: a fast clock prolongs abstentions

- **State:** open. The report has bounds around the market, but is not firm. A fast clock still dates orders too early.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestAmbiguousInputsLeaveAHealthyPairPriced`

It is the input of late vendors, and tolerating it caused KE6.

`TestStepsOfEitherClockLeaveNoDelay` (`internal/feed/liveness`) has the false delay as an expected failure. A later tester showed that one message dated 20 s ahead lets a noisy vendor unprice busy books, which then count as late by its clock. That lead decays at 500 ppm, so it lasts about 11 hours. No fix was tried.

The account above precedes [interval fusion](interval-fusion.md), which the state describes.
