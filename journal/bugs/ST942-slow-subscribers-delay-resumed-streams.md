# ST942: with thousands of pairs, slow subscribers delay a stream that resumes

- **State:** partly fixed. It remains for a resumed stream of whole JSON rounds
- **Found by:** an independent tester (a model), in a [review](../review-serving-large-rounds.md)
- **Test:** `TestSlowReadersOfWholeJSONRoundsDelayNoOtherKindOfStream`, and the expected failure: `TestKnownSlowSubscribersAtRecentRoundsDelayAResumedOne` (`internal/api`)

**Symptom.** Four streams read whole JSON rounds of 4,000 pairs from a validator at 320 KB/s, each at another recent round. A stream of one pair that resumed two rounds back [then took over 2 s](../scripts/review-serving-large-rounds/slow_readers_delay_resumed_stream.py).
It took 0.01 s without those readers, and at most 0.02 s beside them before the fix of [ST601](ST601-resumed-subscribers-never-catch-up.md). The delay ended once the slow streams had left the recent rounds.

**Cause.** Recent rounds now need slots, and a round keeps them until its last write has ended. A validator's 8 slots hold 4 rounds of 4,000 pairs. By calculation, a gateway's 128 hold 16 rounds of 16,384 pairs.

**Fix.** Recent rounds have two pools of slots. One is for whole JSON rounds and large selections, whose writes are long. The other serves small selections, and the binary and compact streams, which both SDKs use.

**Cost.** The second pool admits up to 8 MB more at a validator, and 128 MB at a gateway, by calculation.

**Open.** A stream of whole JSON rounds still waits for slower ones of its kind. Slots for all recent rounds would remove most of the wait, but admit 500 MB at a gateway with 16,384 pairs.
