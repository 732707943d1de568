# OP43: an override of a handover round gives one round, and the network halts again

- **State:** fixed. The override is deleted. A restart continues above every lost vote, so new members need no second step.
- **Found by:** an independent tester (a model). Its script was lost, and the case was written again.
- **Test:** `TestDiskFaultsAroundHandoversContradictNoAnswer` (`test`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** A bare quorum publishes the handover, and the joiners wait with lost votes.

**Cause.** A joiner without its log can vote right after the handover only if the old committee has answered it before that round's seal. The override waited only for the old committee.

**Fix.** While a committee is pending, the override also waits for its members. The timeout is 2T, because a joiner that starts within T may need another T for its own handshake.
On real processes, with T = 20 s, joiners that started 5 s or 30 s after the others halted the chain before the fix, and not after it. At 50 s both halt.

**What failed.** The first version also waited 2T at a price height, where that helps nobody. A tester's random search then saw no progress in its 32 s.

**Agreement, progress and inclusion.** The rule only delays the first vote under an override. A faulty pending member can withhold its answer, which costs 2T once.

**Why the rest cannot be fixed.** A joiner that is first answered after the seal cannot tell the handover from an old one after which it has voted. That is [KP1](KP1-lost-votes-on-a-third.md) in the new committee.
`docs/guides/recovery.md` gives the second override.

**Cost.** While a change is pending, an override waits 2T instead of T for a silent member.
