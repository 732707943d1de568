# HI1: a kill lost a served round's transcript on every node

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRoundIsNotStoredBeforeItsTranscript` (`internal/node`), `TestVoterKeepsTheTranscriptOfASyncedRound` (`internal/protocol/scenarios/recovery`), `TestRoundIsNotStoredBeforeTheVoteThatDecidedIt` (`internal/node`), `TestOwnVoteIsLoggedBeforeItsRoundIsStored` (`internal/protocol/scenarios/recovery`)

**How it showed.** `history/transcript_lost_after_kill`: the reveals were 404 everywhere.

**Cause.** The driver served the round and reset the log before it wrote the transcript.

**Fix.** The order is now: the own votes, the transcript, the round, the reset. The tests fail one write and require that the round is not stored.

The suspicion that a vote can leave in a certificate before it is logged was right: the reset discarded the vote that completed a quorum. It is now appended first.

**Cost.** The transcript's sync precedes serving, and so does one more log write if the own vote decides. A failed write of a transcript stops the node.
