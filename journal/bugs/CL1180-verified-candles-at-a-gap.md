# CL1180: verified candles failed at a gap, and those before an unreadable round were incomplete (CL1181)

- **State:** fixed, and in no release
- **Found by:** an independent tester (a model), on real processes, in a review of the fix of [KN13](KN13-candle-extremes-are-unproven.md)
- **Test:** `TestCandlesBeforeAndAfterAMissingRoundAreComplete` (`client`)

**Symptom.** At a gap that a gateway had not backfilled, both SDKs returned no candle. One damaged round made the candles of up to 1,000 earlier rounds incomplete.

**Cause.** The SDKs did not take `syncing` for a missing round. They also took the failure of a whole page for that of its first candle.

**Fix.** `syncing` counts, and after a failed page the SDKs compute the current candle by itself. A candle that borders on the missing round can still be incomplete.
