# CO19: after a pause, one slow source blocks the protocol loop

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSourceThatCannotAnswerInTimeIsNotAwaitedAfterAPause` (`internal/feed`)

In `slow_source_blocks_protocol_loop`, a member resumed 350 ms before a round, waited 400 ms for a source that needs 500 ms, and was uncounted. It no longer waits for a source whose measured latency exceeds that wait.

Waiting for only `min_sources` vendors was rejected, because the first two to answer need not list every pair.
