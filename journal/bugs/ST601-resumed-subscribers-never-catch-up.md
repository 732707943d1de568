# ST601: after one reconnection, most of 10,000 subscribers never caught up

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** `TestSubscribersAtOneRoundShareItBeyondTheCache`, `TestReplaysLoadRoundsInAscendingPassesAndFreeTheirSlots`, `TestUrgentStepWaitsForOneResumedSubscriber`, `TestCompactResultsHaveABaseThatIsNotCached` (`internal/api`)

**Symptom.** At 16,384 pairs and 1 s, 96% of the subscribers of one pair received almost no further round after an outage of 24 s, and `/v1/status` timed out. At 4,000 pairs that needed an outage of 50 s.

**Cause.** Subscribers shared a past round only through the cache, which shrinks to 7 rounds at 4,000 pairs, and to 2 at 16,384. They evicted each other, so each event read a round and built its tree again.
All 10,000 waited for a worker as urgent steps, in the queue of the status.

**Fix.** A `replayQueue` holds a round for as long as any subscriber waits for it or sends it, and loads rounds in ascending passes. One subscriber per worker enters the workers' queue.
Compact results read their base from the store if it is not cached. [serving-large-rounds.md](../serving-large-rounds.md) has the options and the numbers.

**Cost.** While rounds wait for slots, a subscriber that is behind and reads under 64 KiB/s is disconnected, also within the last 64 rounds. At 400 pairs those never wait.
