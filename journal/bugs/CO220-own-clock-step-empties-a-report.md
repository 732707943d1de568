# CO220: after a step of its own clock, a member reports no prices once

- **State:** fixed.
- **Found by:** `oracle-sim search`, run by a developer (a model)
- **Test:** `TestStepOfTheOwnClockEmptiesNoReport` (`internal/protocol/scenarios/pacing`)

**How it shows.** A search stored four attacks with a step of one clock. The simulator calls the empty report one that the node "did not commit to", because it expects the sample.

**Cause.** The node takes the step for elapsed time, and the round for past its deadline ([CO121](CO121-fast-clock-reports-no-prices.md)).

**Why it stays open.** A resumed virtual machine sees the same: its wall clock has advanced, its monotonic clock has not, and the queued statuses of its peers are from before.
A price would then be late, which is worse than a missing one. No fix was built, and the simulator's check was not loosened, so a search can report this bug.

**Fix.** After a step, the member asks for proofs of the other clocks, and waits one round trip for them. On a resumed host they show no lag; see [the pacing clock](../pacing-clock.md).
