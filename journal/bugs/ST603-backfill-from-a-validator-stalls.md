# ST603: at 16,384 pairs, a gateway's backfill from a validator stalls

- **State:** open
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** expected failure: `TestKnownOneHistoryRequestTakesAllSlotsOfAValidator` (`internal/api`)

**Symptom.** A gap of 1,200 rounds was still open after 160 s. It did not repeat on idle cores.

**Cause.** From 3,200 pairs on, one history request takes all slots of a validator, so the gateway's own transcript requests are refused. No fix has been tried.

**What the test shows.** It counts slots: a validator admits one history request at 3,200 pairs, and at least two at 1,600. It does not cover the gateway's side, where `FetchRoundsUpTo` discards its partial page after a refusal.
