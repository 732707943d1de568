# KP8: the chain stalls while the quorum needs a member that is far behind

- **State:** fixed
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestNeededMemberCatchesUp1500RoundsWithinAPeriod`, `TestFixedSeeds` (`internal/protocol/scenarios/sync`); `TestNeededMemberThatIsFarBehindVotesAndBackfills` (`internal/node`); `TestFalseJumpIsRefused` (`internal/protocol/blocksync/verification`)

**Symptom.** In the simulator, at a period of 3 s and 400 pairs, a needed member that was 600 rounds behind stalled the chain for 9.8 s.

**Cause.** A member votes only at the tip of a history without gaps. Its echo also started a round, during which its peers limited each response to 64 KiB.

**Fix of the second cause.** That limit applies only while voting members of quorum weight have ticked. The stall is now 2.8 s, and 5.7 s from 1,500 rounds behind, which is the new distance of the expected failure. It was not measured on real processes.

Within budget the timely members are such a quorum, so faulty members cannot lift the limit to delay an entry. They can keep it in force by ticking and not voting, and the stall is then as long as before.

**Wrong guess.** The first version treated such a round as not in progress. By the code, that also restores the transcripts of the last 64 rounds, up to 2 MB each, and would have lengthened the stall at 4,000 pairs.

**Fix of the first cause.** No rate suffices for every distance. From 128 rounds behind, a member asks for the handovers, the newest round and a proof of its own tip in that round's history.
It votes at once, and backfills the gap afterwards. In the simulator it reaches the tip after 0.64 s from 600 rounds behind and 0.65 s from 1,500; with the jump disabled, after 2.4 s and 5.8 s.
The chain resumes 3.97 s after its start at any of these lags, and also at a lag of 2 rounds, because the fence covers the round that is due at the start.

A chain whose newest round has format 1 has no history root, so a member still fetches those rounds one by one.

**Cost.** When the quorum returns, one response of 1 MiB can precede the own votes, which is 84 ms at 100 Mbit/s.
