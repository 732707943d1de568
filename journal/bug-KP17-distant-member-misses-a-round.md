# KP17: at short periods, a member misses a round that starts as its parent is published

- **State:** open. At periods below about 20 s, a distant new member can be left out of its first round.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestKnownDistantNewMemberMissesItsFirstRound` (`internal/faulttest/sim`)

**Symptom.** In the simulator, at a period of 3 s and 160 ms one way, both new members miss their first round in 4 of 5 phases of a quorum's pause. The Byzantine variant was not run.

**Cause.** `Timing.CatchUp` is at most an eighth of the period, which is less than a distant member needs to fetch the parent.

**Attempts.** A limit of half a period removed all 16 misses in 20 runs, but failed `TestOutageLeavesNoBacklog`. There was no time for a further attempt in the last round.
