# EV605: A newer round of the same second was ignored

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestNewerRoundOfTheSameSecondIsStored` (`relay/internal/contract`)

**Symptom.** At a period of 500 ms, 3 of 6 newer updates succeeded and changed nothing (`contracts/newer_round_of_same_second_is_ignored`).

**Cause.** A slot has 32 bits for the time in seconds, which also ordered the rounds.

**Fix.** No stored result is newer than the tip, so a round from the tip on also replaces the results of its own second. [The other options](../contracts-version-2.md#the-order-of-rounds) needed more bits. A round that is already older than the tip still does not replace one of its second.

**Cost.** None: an update saves 103 gas, because a new tip skips the search for an older group.
