# SC932: a timely stream without timestamps is late if its round trip exceeds 400 ms

- **State:** open. The fix of [SC1](SC1-old-polls-in-a-fall.md) caused it.
- **Found by:** an independent tester (a model), on the real programs
- **Test:** the expected failure `TestKnownDistantStreamWithoutTimestampsIsLate` (`internal/feed`)

Four validators streamed OKX and Binance ([script](../scripts/delayed-vendors.py), `--vendors=okx,binance --up=0.3 --down=0.3`). Each run had a firm price in all of its 11 rounds, or in none.

| Round trip | Runs without a firm price | Before the fix of SC1 |
|---|---|---|
| 300 ms | 0 of 3 | Not run |
| 600 ms | 1 of 3 | Not run |
| 900 ms | 2 of 3 | 0 of 3 |

A heartbeat has the date of its ping, so its age reaches 1 s and a round trip. From 1.4 s on, `measureStreamAge` takes that as the age of a stream without timestamps.
Pings are a second apart, so they keep their phase against the samples, and the same connection is late round after round.

No fix was tried. The fix to try is a ping that is timed to be answered just before each sample, which would also shorten the stall that remains of SC1.
