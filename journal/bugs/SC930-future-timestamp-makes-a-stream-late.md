# SC930: one timestamp from the future makes a timely stream late

- **State:** open. The fix of [SC1](SC1-old-polls-in-a-fall.md) caused it.
- **Found by:** an independent tester (a model), on the real programs
- **Test:** the expected failure `TestKnownFutureTimestampMakesAStreamLate` (`internal/feed`)

One of two streams dated its messages 2 s ahead for 0.3 s ([script](../scripts/one-early-timestamp.py)). None of the next 15 rounds had a firm price, in two runs.
All 15 were firm without that fault, and with it before the fix of SC1. The bounds contained the market.

`delayMeter.minOffset` keeps the least offset of any message, and recovers at 500 ppm. `measureStreamAge` uses the lag against that offset alone.
The stream is therefore late for 2,000 times the error beyond 800 ms: 40 minutes for 2 s, and 5 hours for 10 s. Pairs with two other timely vendors should keep their price.

No fix was tried. A stream that was late from its start and has recovered briefly, beside a slow local clock, is the same input.
The fix to try is to ignore an offset that contradicts the local clock after the two clocks have agreed, while the heartbeats are timely.
