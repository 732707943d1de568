# OP25: the quorum margin counts a connected member that cannot vote

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestQuorumMarginOmitsConnectedMembersThatDoNotVote`, `TestStalledCatchUpNamesTheMissingRound` (`internal/node`), `TestSilentAndPassiveMembersAreNonVoting` (`internal/protocol/replica`)

**Symptom.** In `operator/quorum_margin_counts_nonvoting_member`, one member could not catch up. The margin allowed another to stop, and the chain halted.

**Cause.** `oracle_quorum_margin_ratio` counted every member that answers pings.

**Fix.** It leaves out members whose status says that they are passive, and those that have sent none on their connection. After 8 s without progress behind the members,
`wait_reason` names the missing round. `connected_weight` and `needed_weight` still describe connections only.

**Cost.** The margin is lower while a member catches up or waits after a lost log.
