# SE6: a stream that waits for a later round sends no heartbeat

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestStreamThatWaitsForALaterRoundSendsHeartbeats`, `TestStreamStartsAtFromWhateverMinRoundIs` (`internal/api`)

`serving/stream_without_heartbeat` got no byte in 50 s, because each append restarted the timer. It now counts from the last write.

A lead in the same function was confirmed: `from=3&min_round=9` started at 9, which is a silent gap against the manual. It starts at 3.
