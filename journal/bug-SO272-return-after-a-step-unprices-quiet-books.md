# SO272: a wide book that returns after a step unprices quiet books

- **State:** open. If the last order of quiet books was a step, a wide book that moves by over 20 bps and returns can unprice them until their next order.
- **Found by:** an independent tester (a model)
- **Test:** expected failure: `TestKnownReturnOfAWideBookAfterAStepUnpricesQuietBooks` (`internal/feed`)

**Symptom.** All books step from 99 to 100. One of 98.2/100.02 is then 25 bps higher for half a second. The pair has no price in 7 of 7 rounds. The fix of SO266 caused it.

**Cause.** `isLeftBy` measures from every later move of the wide book, so the return counts as a fall, although that book had already made the step.
