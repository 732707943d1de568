# KP17: at short periods, a member misses a round that starts as its parent is published

- **State:** partly fixed. From 5 to about 20 s, faulty members can still leave a distant member out of a late round that starts as its parent is published. Below 5 s, that needs a member that falls behind by more than the window, for which no attack is known.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestDistantNewMembersCountAfterAPausedHandover`, `TestMemberThatFetchesTheParentCountsAtAPeriodOfAFewSeconds`, `TestMemberThatFetchesTheParentCountsInOverlappingRounds`, `TestFaultyTicksCannotLeaveAFetchingMemberBehind` (`internal/protocol/scenarios/pacing`)

**Symptom.** In the simulator, at a period of 3 s and 160 ms one way, both new members missed their first round in 4 of 5 phases of a quorum's pause, without a faulty member.
With clocks half a period off, faulty members that withhold the parent exclude a member from every second round.

**Cause.** `Timing.CatchUp` is at most an eighth of the period, which is less than a distant member needs to fetch the parent.

**Fix for new members.** After a handover, the limit is half a period. That only postpones the end of the grace interval, by a bound that no peer controls, and changes no voting rule.

**Attempts for the rest.** Half a period after every round failed `TestOutageLeavesNoBacklog`, because a missing member then lengthens each late round.
Half a period after every timely parent failed `TestShortCrashUnderAttackLeavesNoBacklog`.

**Fix for rounds that start early.** The longer wait applies, but ends at the member's own sample time, and only if that is at most a period away. Without the faster clocks the round would have started then,
so no late round is lengthened, and nothing changes if the clocks agree. No peer controls the bound. Exclusions in 8 simulated runs of 12 rounds at 160 ms fell from 48 to 0 at each of 2, 3 and 5 s. At 1.5 s, half a period is too short.

**Cost.** At periods below about 24 s, the first round of a committee waits for a missing commit until 12T after the handover, or half a period. By calculation that is 1.5 s instead of 0.4 s at a period of 3 s.

**Later.** With [overlapping rounds](../overlap.md), the attack at 1.5 s excludes the member from none of the rounds after the second, instead of every second one.
The first two remain, because the test launches within round 1 of the fast clocks, which fences that member.

**The attack at 500 ms** needed a burst of early rounds, which [the pacing clock](../pacing-clock.md) prevents. It now fails at 500 ms, 1 s and 2 s, with 400 and 4,000 pairs.
