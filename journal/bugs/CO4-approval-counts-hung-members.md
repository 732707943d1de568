# CO4, HI3, OP3, OP29: validators approve a committee of hung members while they report the approval as withheld

- **State:** fixed
- **Found by:** three independent testers (models)
- **Test:** `TestApprovalWaitsForPausedMembersOfTheNewCommittee`, `TestMemberThatAnswersFromFarBehindIsNotFollowing` (`internal/protocol/replica`)

**Symptom.** In `core/approval_counts_stopped_members`, `history/approval_counts_paused_members` and `operator/approval_not_withheld_for_paused_members`,
new members were stopped with SIGSTOP before any approval. `committee status` said that the approval was withheld, yet the change became pending, and the handover halted the chain.

**Cause.** The replica counted open sockets, and the status counted answered pings. Neither shows that a node can vote: one that still fetches its checkpoint, or
cannot catch up, answers pings too.

**Fix.** The replica counts a member only if its last status is at most a period and 5 s old, and was at most 4 rounds behind. It polls new members with a state
request for height 0, which every release answers with a status. `committee status` asks the protocol loop for that same decision.

No voting rule changes. A faulty member can only withhold or fake its own status, so if timely honest members are a quorum of the new committee, every honest approval is listed.

**Wrong guess.** The first test paused the members 22 s before the commit, and still saw the approval: their status from the connection had not expired.
Members that stop within that window, or after the approval, still halt the handover (KP10).

**Cost.** While a proposal is open, one small request per new member and period, or per second while it does not follow. `committee approve` waits up to 1 s for the first answers.
