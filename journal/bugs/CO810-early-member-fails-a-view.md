# CO810: a member that left the fast path early failed an honest leader's view

- **State:** fixed
- **Found by:** the timeline of a simulation with 120 members (a model)
- **Test:** `TestMemberThatPrecedesTheLeaderAwaitsItsProposal` (`internal/protocol/scenarios/voting`)

**Symptom.** While members skipped view 1 under attack, 3 of 40 seals took a further view, which added 600 ms.

**Cause.** A lost tick delayed the grace interval of most members, and so the leader's collection. The others counted view 2 from their own freeze, and nullified it before the proposal.

**Fix.** View 2 starts no earlier than [the leader's announcement allows](../views-before-the-parent.md#each-change).
