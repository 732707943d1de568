# SO272: a wide book that returns after a step unprices quiet books

- **State:** open. The report has bounds around the market, but is not firm. See [the review of its proof](../review-source-limits.md#equal-inputs).
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownReturnOfAWideBookAfterAStepUnpricesQuietBooks`

**Symptom.** All books step from 99 to 100. One of 98.2/100.02 is then 25 bps higher for half a second. The pair has no price in 7 of 7 rounds. The fix of SO266 caused it.

**Cause.** `isLeftBy` measures from every later move of the wide book, so the return counts as a fall, although that book had already made the step.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
