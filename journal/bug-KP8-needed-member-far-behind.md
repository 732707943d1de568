# KP8: the chain stalls while the quorum needs a member that is far behind

- **State:** partly fixed. Rounds resume only after that member has fetched every missing round, which can take longer than a period.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestNeededMemberCatchesUp600RoundsWithinAPeriod`, and the expected failure `TestKnownCatchUpOfANeededMemberExceedsAPeriod` (`internal/faulttest/sim`); `TestStalledRoundAllowsLargeResponsesWithoutLargeTranscripts` (`internal/protocol/blocksync`)

**Symptom.** In the simulator, at a period of 3 s and 400 pairs, a needed member that was 600 rounds behind stalled the chain for 9.8 s.

**Cause.** A member votes only at the tip of a history without gaps. Its echo also started a round, during which its peers limited each response to 64 KiB.

**Fix of the second cause.** That limit applies only while voting members of quorum weight have ticked. The stall is now 2.8 s, and 5.7 s from 1,500 rounds behind, which is the new distance of the expected failure. It was not measured on real processes.

Within budget the timely members are such a quorum, so faulty members cannot lift the limit to delay an entry. They can keep it in force by ticking and not voting, and the stall is then as long as before.

**Wrong guess.** The first version treated such a round as not in progress. By the code, that also restores the transcripts of the last 64 rounds, up to 2 MB each, and would have lengthened the stall at 4,000 pairs.

**What remains.** No rate suffices for every distance. Voting needs only the handovers and the tip, but that requires a store with a gap, which was not built.

**Cost.** When the quorum returns, one response of 1 MiB can precede the own votes, which is 84 ms at 100 Mbit/s.
