# RV5: no component owns a round's deadline

- **State:** partly fixed. Every wait for an entry ends within one [time budget](../time-budget.md). Failed views are outside it, and the cutoff counts a slow seal only in part.
- **Found by:** a design review (a model), by reading
- **Test:** `TestRoundWithASlowSealDoesNotWaitForAThinPair`, `TestWithheldEntriesForAThinPairDelayAMinorityOfTheRounds` (`internal/protocol/scenarios/inclusion`); expected failure: `TestKnownSlowSealAndAWithheldRevealMissTheDeadline` (`internal/protocol/scenarios/inclusion`)

**Cause.** Each wait was a duration from the start of its own height, so one fix could cause the next late round.

**Attempts.** One limit now covers the waits for commits and reveals, which fixed [CO100](CO100-waits-add-up.md) and [CO130](CO130-three-waits-miss-the-deadline.md).
It does not cover failed views or a backlog ([SC2](SC2-backlog-under-attack.md)), or the waits before an epoch boundary ([CO312](CO312-waits-before-an-epoch-boundary.md)). CO120 and KP7 would need longer waits.

**Fix of the waits.** The [time budget](../time-budget.md) counts from the round's due time, so a queued round waits less, and a quota bounds the waits of consecutive rounds.
A view cannot be cut short by a budget: a round has no result without it.
