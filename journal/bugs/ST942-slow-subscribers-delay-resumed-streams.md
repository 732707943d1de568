# ST942: with thousands of pairs, slow subscribers delay a stream that resumes

- **State:** open
- **Found by:** an independent tester (a model), in a [review](../review-serving-large-rounds.md)
- **Test:** expected failure: `TestKnownSlowSubscribersAtRecentRoundsDelayAResumedOne` (`internal/api`)

**Symptom.** Four streams read whole JSON rounds of 4,000 pairs from a validator at 320 KB/s, each at another recent round. A stream of one pair that resumed two rounds back [then took over 2 s](../scripts/review-serving-large-rounds/slow_readers_delay_resumed_stream.py).
It took 0.01 s without those readers, and at most 0.02 s beside them before the fix of [ST601](ST601-resumed-subscribers-never-catch-up.md). The delay ended once the slow streams had left the recent rounds.

**Cause.** Recent rounds now need slots, and a round keeps them until its last write has ended. A validator's 8 slots hold 4 rounds of 4,000 pairs. By calculation, a gateway's 128 hold 16 rounds of 16,384 pairs.

**Option, not built.** Slots for all recent rounds would remove most of the wait, but admit 500 MB at a gateway with 16,384 pairs.
