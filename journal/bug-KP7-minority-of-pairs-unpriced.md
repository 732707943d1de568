# KP7: faulty members unprice up to half of the pairs while a needed member is slow

- **State:** open. While the quorum needs a slow honest member, faulty members can leave up to half of the pairs without a price in every round.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestKnownSlowMemberLeavesAMinorityOfPairsUnpriced` (`internal/faulttest/sim`)

**Symptom.** In the simulator, with a needed commit 3 s late, one of two pairs has no price in 12 of 12 rounds.

**Cause.** The grace interval grows only if most pairs lack a quorum, since a thin pair beside an absent member looks the same.

**Attempts.** 5ba5568, 228abe5 and 3b65704 bound only rounds that lose most pairs. Counting any recoverable pair in `needsAbsentWeight` gave 1 unpriced round instead of 12, but `TestClosedMarketsDoNotLengthenTheGrace` then took 8.3 s against its limit of 2 s. There was no time for a further attempt in the last round.
