# CO1100: a clock that was once ahead prolonged the fence of every other member

- **State:** fixed
- **Found by:** a tester (a model), on real processes
- **Test:** `TestCorrectedClockDoesNotProlongTheFenceOfAnotherMember` (`internal/protocol/scenarios/recovery`), `TestAnswersFollowTheCorrectionOfAFastClock` (`internal/protocol/restart`)

**Symptom.** One clock of four was an hour ahead for 3 s. Long after its correction, a second member stopped and a third restarted. The chain halted for 32 s at a period of 1 s, and lost a round at 30 s.

**Cause.** A confirmed correction lowered only the member's own fence. Its answers kept the rounds of the wrong time, so a peer that needed them stayed fenced through its whole horizon.

**Fix.** The confirmed correction also lowers the answers, to the horizon of that moment or to the current tick if that is higher.

- *Agreement.* A new process of that member would answer with the due round and the same horizon, and a restart is allowed at any time. So no answer is lower than one that was already possible.
  A round with a tick quorum at this member stays its tick, and so stays covered. Faulty members are no quorum, and cannot confirm a step.
- *Progress and inclusion.* A lower answer only lets a member count sooner.

**Cost.** None. For 34 s after the correction, the answers still exceed the due round. Lowering them to that round would leave no margin for a peer that still holds the earlier tick.
