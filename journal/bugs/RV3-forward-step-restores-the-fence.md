# RV3: a forward step of the clock could restore an old fence

- **State:** fixed
- **Found by:** a design review (a model), in the simulator
- **Test:** `TestForwardStepAfterAnOldBackwardStepCallsNoRoundSkipped` (`internal/protocol/scenarios/recovery`)

**Symptom.** All clocks step back by 130 s, and 20 minutes later forward by 150 s. Nobody was fenced, and 4 rounds were proven `skipped`. After a resumed memory snapshot, those rounds could have been certified.

**Cause.** Any step that ended within 31 s of the origin before the last step counted as its reversal, in either direction and at any later time.

**Fix.** A large forward step always starts the fence, and only a backward step can restore it.

**Cost.** If a quorum's clocks step back by over 31 s and return, the committee restarts once.
The search found a slower case: a needed member's clock steps back by a year and returns, after another's has ticked a year ahead. No quorum of answers then lowers the new fence, and the chain resumes one round after its deadline at a period of 10 s.
Accepting a reversal that follows soon would avoid that, but a snapshot can be resumed soon too.
