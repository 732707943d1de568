# CO1021: the wait after an exclusion let the following rounds expire

- **State:** fixed
- **Found by:** [a review](../review-early-views.md) (a model), in seed 77000220 at 250 ms
- **Test:** `TestWaitForCommitsEndsBeforeABlockedRoundExpires` (`internal/protocol/scenarios/pacing`)

**Symptom.** Long after the last fault, 3 members of 11 that committed late made the chain skip 11 rounds every 5 s. An epoch had 2 rounds.

**Cause.** After an exclusion, a seal waits for missing commits until 10T before the end of its budget of 5 s, which was 3.5 s here. That assumes that later rounds start meanwhile.
Before a possible handover they wait for this slot, and they expire 3 s after their sample times.

**Fix.** While a later round waits for the open slots, the budget of that wait ends when that round expires. The grace interval is unchanged, so every timely member still counts.
A first version saw only a slot that could not open, and missed an open one whose commit awaits a scheduling header. The seed still skipped rounds with it.

**Cost.** In the round of a possible handover, the wait is shorter by 2 s less one period, such as 1.3 s instead of 2.3 s at a period of 1 s. Periods from 2 s on are unchanged.
