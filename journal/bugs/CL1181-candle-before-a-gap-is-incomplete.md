# CL1181: in Go, the last candle before an unreadable round could be incomplete

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes, in a [review](../review-candles-and-views.md)
- **Test:** `TestCandleBeforeAnUnreadableRoundIsComplete` (`client`)

**Symptom.** One damaged round at the only endpoint turned every earlier candle of the same page into an incomplete claim, in both SDKs. The fix of CL1180 computes each such candle alone.
In Go, the candle just before the damage or gap was still incomplete in 2 of 2 runs, although the node served all its rounds. TypeScript's was complete. No candle is wrongly called complete.

**Cause.** A page of rounds fails as a whole. `computeCandles` requests the rounds up to `RoundAt(toMs)+1`, and then 32 at a time, which can be more than the one round that proves the candle's end.

**Fix.** When the SDK computes one candle alone, it halves the page after such a failure, down to one round. That costs up to 10 more failed requests at a gap, and none elsewhere.
It does not halve a page on which an endpoint has also timed out, because each half would cost another timeout. The candle is then incomplete, as the guide says of a slow endpoint.

The node of `TestCandlesBeforeAndAfterAMissingRoundAreComplete` served its missing round in a page of one round, which now completes that candle. It refuses that page too, and the assertions are the same.
