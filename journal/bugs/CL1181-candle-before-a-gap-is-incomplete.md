# CL1181: in Go, the last candle before an unreadable round can be incomplete

- **State:** partly fixed
- **Found by:** an independent tester (a model), on real processes, in a [review](../review-candles-and-views.md)
- **Test:** expected failure: `TestKnownCandleBeforeAnUnreadableRoundIsIncomplete` (`client`)

**Symptom.** One damaged round at the only endpoint turned every earlier candle of the same page into an incomplete claim, in both SDKs. The fix of CL1180 computes each such candle alone.
In Go, the candle just before the damage or gap was still incomplete in 2 of 2 runs, although the node served all its rounds. TypeScript's was complete. No candle is wrongly called complete.

**Cause.** A page of rounds fails as a whole. `computeCandles` requests the rounds up to `RoundAt(toMs)+1`, and then 32 at a time, which can be more than the one round that proves the candle's end.

**Fix to try.** Halve the page after such a failure, down to one round.
