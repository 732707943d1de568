# KP16: with honest clocks over a period apart, faulty members skip or unprice rounds

- **State:** open. If honest clocks are over a period apart, faulty members can cause skipped or unpriced rounds after a clock step or an outage.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestKnownStepOfOneClockSkipsRoundsAtAShortPeriod` (`internal/faulttest/sim`)

**Symptom.** In the simulator, a step of one clock by 15 s skips 4 rounds at a period of 3 s, and none at 30 s. The outage variant was not rerun.

**Cause.** Faulty members echo the fast clock's tick before the other clocks have been read again (`limitToQuorum`). That trade-off lets members notice a step of all clocks.

**Attempts.** 018e224 did not end it, and [review-pacing.md](review-pacing.md) rejects two options by argument. Delaying the commit for a superseded pulse reduced unpriced rounds after partitions from 60 to 29, and after pauses from 17 to 16. There was no time for a further attempt in the last round.
