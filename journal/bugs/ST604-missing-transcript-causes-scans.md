# ST604: one missing transcript makes a gateway read its later history again and again

- **State:** open
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** None yet

**Symptom.** At a period below the round trip to its upstream, a gateway reads 43 MB/s at round 2,500, and more with every round.

**Cause.** `followTranscripts` resets the backoff of `fillTranscripts` whenever two rounds arrive during one attempt, and that task reads every header from the oldest missing transcript on. Keeping the missing heights as ranges is left to try.
