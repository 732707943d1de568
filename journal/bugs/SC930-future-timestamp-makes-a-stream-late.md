# SC930: one timestamp from the future makes a timely stream late

- **State:** partly fixed. Timestamps that stay ahead for 30 s, or that step ahead while the local clock is over 1 s off, still make their source late.
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestFutureTimestampsMakeNoLaterObservationLate`, and the expected failure `TestKnownFutureTimestampsOfAMinuteMakeAStreamLate` (`internal/feed`)

One of two streams dated its messages 2 s ahead for 0.3 s ([script](../scripts/one-early-timestamp.py)). None of the next 15 rounds had a firm price, in two runs.
All 15 were firm without that fault, and with it before the fix of SC1. The bounds contained the market.

`delayMeter.minOffset` keeps the least offset of any message, and recovers at 500 ppm. `measureStreamAge` uses the lag against that offset alone.
The stream is therefore late for 2,000 times the error beyond 800 ms: 40 minutes for 2 s, and 5 hours for 10 s. Pairs with two other timely vendors should keep their price.

## The fix

If timestamps step ahead of a local clock with which they agreed, and return within 30 s, the meter takes its previous offset back. That also holds for polls, and it fixes one expected failure of KE21.
The script now has 15 firm rounds of 15. A first version required 30 s of agreement before the step, and still failed the script, whose fault comes after 5 s.

A stream that was late from its start, beside a local clock that is as slow, sends the same timestamps if it recovers briefly. It was already wrong before that recovery (KE6), and now is again after it.
A recovery of 30 s or more still reveals the lag, which `TestLagThatEqualsTheErrorOfTheLocalClockIsMeasuredAfterARecovery` requires, so a lead of that length stays open.

Requiring a timestamp that steps back would separate more of those cases, because a lag grows by at most a second per second. It was not built: polls and quiet streams are too sparse to show that step.
