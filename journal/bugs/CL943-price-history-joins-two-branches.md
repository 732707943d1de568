# CL943: `GetPriceHistory` joined the pages from before and after a truncation

- **State:** fixed, and in no release
- **Found by:** an independent tester (a model), in a [review](../review-serving-large-rounds.md). It was shown in a unit test, and not on real processes
- **Test:** `TestPriceHistoryHasNoDroppedRoundAfterATruncationBetweenItsPages` (`client`)

**Symptom.** Another goroutine acknowledged a truncation during the call. The list then held the dropped rounds 16 to 18, and continued with round 21 of the new branch.

**Cause.** Since the fix of [ST602](ST602-history-pages-time-out.md), one call reads several pages. Each page checked only for a truncation that was not acknowledged.

**Fix.** The call starts again if the client has reported a truncation since its first page.
