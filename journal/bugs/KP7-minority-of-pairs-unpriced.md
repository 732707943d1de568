# KP7: faulty members unprice up to half of the pairs while a needed member is slow

- **State:** partly fixed. Faulty members can still leave up to half of the pairs without a price while a needed member is over a quarter of the period late in every round, or later than the time budget allows.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestMinorityOfPairsWaitsForALateCommit`, `TestMinorityOfPairsWaitsForAMemberWithSlowLinks`, `TestLateEntriesForAThinPairCannotCauseAMissedDeadline`, and the expected failure `TestKnownSlowMemberLeavesAMinorityOfPairsUnpriced` (`internal/protocol/scenarios/inclusion`)

**Symptom.** In the simulator, with a needed commit 3 s late, one of two pairs has no price in 12 of 12 rounds.

**Cause.** The grace interval grows only if most pairs lack a quorum, since a thin pair beside an absent member looks the same.

**Attempts.** 5ba5568, 228abe5 and 3b65704 bound only rounds that lose most pairs. Counting any recoverable pair in `needsAbsentWeight` gave 1 unpriced round instead of 12, but `TestClosedMarketsDoNotLengthenTheGrace` then took 8.3 s against its limit of 2 s.

**Fix.** The [pair grace](../../docs/reference/tuning.md#collecting). After a round in which a minority of the pairs needed uncounted members, missing entries get 1 s more, plus the delay with which they were seen to arrive.
A member that never commits thus costs 1 s, and the test above passes unchanged. The symptom's run is now within the limit of 2 unpriced rounds. It was measured only in the simulator.

No voting rule changes. The wait only adds entries to a frozen set, has a limit that no peer controls, and ends with the height's first certificate, as the wait after an exclusion does.
Faulty members can show late entries to some members only, so the waits can differ.

**What remains.** Until its entry arrives, a slow honest member beside faulty abstainers cannot be told from a silent faulty member beside honest abstainers, which is within budget.
So any such wait must fit in the deadline's spare time, and a member that is later is left out.

**Cost.** While some pair needs them, faulty or stalled members can add up to 3 s at each height at a period of 30 s. With 3 of 10 members delaying their entries at random, the slowest round 11 of 12 runs took 3.6 s instead of 0.7 s.
Rounds without a missing entry take as long as before.

**Checks,** together with the fixes of KP4, KP6, KP12, KP17, KP21, CO100 and CO101. The simulator's long tests and the upgrade from 4f00945 passed, as did 8,000 new seeds of `oracle-sim run`.
`oracle-sim search` found nothing in 22,410 runs, with half of the networks changed so that one honest member lacks a source.

**Proof for a later member.** In run A, a needed honest member is late, and faulty members abstain on a pair. In B, that member is faulty and silent, and the abstainers are honest and lack a source.
Until the late entry arrives, the others have the same inputs in both. B is within budget, and must meet its deadline with clocks 15 s behind. So a member that is later than the deadline's spare time is an assumption.
The pair grace is shorter than that time, most of all at short periods, and that difference stays open.

A [model-made review](../review-pacing-clock.md#the-proofs-of-assumptions) found that this proof holds.

**Later.** With the [time budget](../time-budget.md), the wait exists at every period, and covers 7.5 s instead of 3 s at 30 s. The expected failure's commit, 6 s late, now counts
(`TestMinorityOfPairsWaitsForACommitThatIsAFifthOfAPeriodLate`). The expected failure now has one that is 9 s late.
