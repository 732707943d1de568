# KP8: the chain stalls while the quorum needs a member that is far behind

- **State:** open. Rounds resume only after that member has fetched every missing round, which can take longer than a period.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestKnownCatchUpOfANeededMemberExceedsAPeriod` (`internal/faulttest/sim`)

**Symptom.** In the simulator, at a period of 3 s and 400 pairs, a needed member that is 600 rounds behind stalls the chain for 9.8 s.

**Cause.** A member votes only at the tip of a history without gaps.

**Attempts.** 019d7e8, 9e760c0 and 7412beb made catch-up faster. Voting needs only the handovers and the tip, but that requires a store with a gap, which was not built. There was no time for a further attempt in the last round.
