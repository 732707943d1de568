# SE100: A gateway did not backfill up to 15 transcripts that its upstream served

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestTranscriptsFromTheCheckpointOfAnEndpointFollowPrunedOnes` (`client`)

**Symptom.** The upstream had started at a checkpoint, and served the reveals from round 7 on. After 90 s the gateway lacked those of rounds 7 to 19.

**Cause.** One range covers 16 rounds. If it began before the upstream's first round, the refusal ended the whole batch.

**Fix.** The client continues at the refusal's `next_round`.
