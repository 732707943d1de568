# SO1162: quiet, distant streams are late at a period of 500 ms

- **State:** open. The fix of [SC1](SC1-old-polls-in-a-fall.md) caused it, and no fix has been tried.
- **Found by:** an independent tester (a model), on the real programs
- **Test:** the expected failure `TestKnownHeartbeatOfADistantStreamIsLateAtAShortPeriod` (`internal/feed/stream`)

Four validators streamed one pair from OKX and Bybit ([script](../scripts/vendor-latencies.py), `--vendors=okx:520,bybit:520 --order-interval=2 --period=0.5`).

| Round trip | Period | Time between orders | Firm rounds | At c5555e60 |
|---|---|---|---|---|
| 520 ms | 500 ms | 2 s | 24 of 61 | 59 of 61 |
| 450 ms | 500 ms | 2 s | 45 of 61, and 37 of 71 | 61 of 61, and 59 of 71 |
| 300 ms | 250 ms | 2 s | 100 of 101, and 111 of 141 on a saturated host | 101 of 101, and 133 of 141 |
| 520 ms | 1 s | 2 s | 29 of 31 | Not run |
| 520 ms | 500 ms | 200 ms | 61 of 61 | Not run |

A stream without any change in 800 ms needs the answer to a ping of that time. A connection has only one ping outstanding, so its heartbeat is up to two round trips old.
At a period of 1 s or more, the pacer sends a ping 600 ms before each sample. At a shorter period, the ping for one sample can still be outstanding when that for the next is due.

A fix probably needs overlapping pings, within each vendor's limit on messages. A stream of many pairs is rarely silent for 800 ms, so the bug concerns small feeds.
