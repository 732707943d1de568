# SC932: a timely stream without timestamps is late if its round trip exceeds 400 ms

- **State:** fixed. The fix of [SC1](SC1-old-polls-in-a-fall.md) had caused it.
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestDistantStreamWithoutTimestampsIsTimely` (`internal/feed`)

Four validators streamed OKX and Binance ([script](../scripts/delayed-vendors.py), `--vendors=okx,binance --up=0.3 --down=0.3`). Each run had a firm price in all of its 11 rounds, or in none.

| Round trip | Runs without a firm price | Before the fix of SC1 |
|---|---|---|
| 300 ms | 0 of 3 | Not run |
| 600 ms | 1 of 3 | Not run |
| 900 ms | 2 of 3 | 0 of 3 |

A heartbeat has the date of its ping, so its age reaches 1 s and a round trip. From 1.4 s on, `measureStreamAge` takes that as the age of a stream without timestamps.
Pings are a second apart, so they keep their phase against the samples, and the same connection is late round after round.

## The fix

A ping is now overdue only 400 ms after the stream's least recent round trip, which counts up to 800 ms. Until then, each change shows that the stream delivers.
With a round trip of 900 ms, the script had 11 firm rounds of 11. With 44 validators and their mocks on four cores, three runs at 600 and 900 ms had 10, 10 and 8.

A timed ping alone would not have been enough, because its answer is over 800 ms old at such a round trip. A stream without any change in 800 ms needs that answer, so it is late if the round trip exceeds about 600 ms.
