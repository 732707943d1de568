# CO3, HI5: a wiped member catches up at 32 KiB/s per peer

- **State:** fixed
- **Found by:** two independent testers (models)
- **Test:** `TestReconnectedPeerFetchesTheHistoryAgainOnceAnHour` (`internal/protocol/blocksync`)

**Symptom.** In `core/wiped_member_is_rate_limited` and `history/wiped_validator_is_rate_limited`, a member that had once fetched a recent round lost its disk.
After 8 MiB per peer, its requests were dropped as repeats.

**Cause.** The documented reset required a connection newer than the last response. It was tested only once the burst was used up, and the responses that used it up came after the reconnection.

**Fix.** The connection is compared with the start of the count: the peer's first request, or its last reset.

**Cost.** None beyond the documented limit. A second loss within an hour is still slow until that hour ends.
