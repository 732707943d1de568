# ST601: after one reconnection, most of 10,000 subscribers never catch up

- **State:** open
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** expected failure: `TestKnownSubscribersAtRecentRoundsEvictEachOther` (`internal/api`)

**Symptom.** At 16,384 pairs and 1 s, 96% of the subscribers of one pair receive almost no further round after an outage of 24 s. At 4,000 pairs that needs an outage of 50 s, and 400 pairs recover.

**Cause.** `isRecent` treats the last 64 rounds as cached, so their streams are urgent and take no bulk slot. `addRound` shrinks the cache to 7 rounds at 4,000 pairs, and to 2 at 16,384. Subscribers at different rounds evict each other, and their reads saturate the gateway's workers. No fix has been tried.

**What the test shows.** It counts cache misses, without subscribers. At 4,000 pairs, a second pass over 8 recent rounds reads all 8 again, and one over 7 reads none. It does not measure the lag.
