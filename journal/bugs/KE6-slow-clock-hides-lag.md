# KE6: a slow clock hides the lag of two streams

- **State:** partly fixed. The `Date` header of a vendor without timestamps now exposes the lag, and without that header the bounds cover both runs. [The design](../look-alike-faults.md#a-slow-clock-hides-the-lag-of-two-streams-ke6) has the costs and the limits. The account below precedes that fix.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestSlowClockHidesNoLagFromAVendorWithoutTimestamps`, `TestHandshakeOfAStreamShowsTheClockOfItsServer`, `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`)

**What remains (SO1314).** Three reversals of the market within the hidden lag make the right vendor look erratic, and the old price is then firm. On real programs, 4 of 17 rounds were wrong, against 8 before the fix.
`TestKnownReversalsWithinAHiddenLagLeaveTheOldPriceFirm` shows it. The first fix covered this case, but let a noisy stream remove every firm price ([SO1313](SO1313-noise-without-a-date-header.md)).
Judging the reversals by the shifted date only where a `Date` header is known would probably fix both. There was no time to build that.

Timestamps that stepped ahead were ignored, although a recovery looks the same. They now count, which widens KE21. A supporter is also dated by the clock of the dissenter; that rule has no test of its own.

A vendor's clock that has been 15 s ahead gives the same input, which `TestLagThatEqualsTheErrorOfTheLocalClockIsMeasuredAfterARecovery` shows. Its false delay is an expected failure of KE21.

**Same input as the rest:** a right local clock, two current streams, and a third vendor without timestamps that turns wrong.

**Failed attempt.** The design review required orders 30 s after each dissent. That priced 90% of a dispersed crash with three vendors and 68% with six sources, instead of 99.9%.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.

The members' clock was considered again, by reading only. A certified price needs half of the weight, and if that half is slow, so is the median of the clocks. It would therefore help only where faulty members complete that half.

## The two runs

An expected failure had both runs with equal inputs: a vendor without timestamps that turns wrong, and a fall beside two streams and a clock that are all 15 s late. Bounds for 15 s after each step of that vendor are right in both.
That was not built then. Binance has no timestamps, so each of its errors would widen its pairs for 15 s at every validator, as a fast clock does in KE21. The same two late vendors without timestamps would still give a wrong price (KE11).
