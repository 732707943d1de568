# ST603: at 16,384 pairs, a gateway's backfill from a validator stalls

- **State:** open
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** None yet

**Symptom.** A gap of 1,200 rounds was still open after 160 s. It did not repeat on idle cores.

**Cause.** From 3,200 pairs on, one history request takes all slots of a validator, so the gateway's own transcript requests are refused. No fix has been tried.
