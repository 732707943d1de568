# OP43: an override of a handover round gives one round, and the network halts again

- **State:** open. If the overridden round is a handover, members of the new committee that lost their votes may need a second override.
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownOverrideOfAHandoverRoundHaltsTheNextCommittee` (`internal/protocol/replica`)

**How it shows.** `recovery/override_before_handover_halts`: a bare quorum publishes the handover, and the joiners wait with lost votes.

**Cause.** An override covers one round of one committee. A third of the next committee has lost its votes, as in [KP1](bug-KP1-lost-votes-on-a-third.md).

**Why it stays.** Those members cannot tell a new handover from an old one after which they have voted, so voting could fork. No fix was attempted.
`docs/recovery.md` gives the second override.
