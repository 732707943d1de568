# CO751: a handover that was dropped, and certified after a second rollback, proves served rounds `skipped`

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes, in a review of [CO603b](CO603b-served-rounds-become-skipped.md)
- **Test:** `TestVotesForADroppedHandoverGiveNoRoundTwoValues`, `TestRoundsAfterALateHandoverAreUnknown` and `TestRoundsAfterAnEndorsedHandoverAreUnknown` (`internal/protocol/replica`),
  and [a script](../scripts/dropped_handover_is_certified_later.py) on real processes

**How it showed.** All members lost power after their votes for a handover H, while the new members were cut off. They started from backups, restarted on the parent of H, and served rounds 5 to 7.
They then returned to their original disks. With two logged votes, they restarted on H and endorsed it, and the new committee proved rounds 5 to 7 skipped.
With four, the resent votes certified H without any restart, and round 7 also got a second value.

**Cause.** CO603b's argument was that a certified handover has no rival, so that no round of the former committee can follow it. That was wrong: after a rollback, a later incarnation can have dropped H before its certificate forms.
A late certificate of any other dropped round is harmless, because the same committee signs the next one, and is fenced.

**Fix.** [The protocol](../../docs/internals/protocol.md#restart) has the three rules and their arguments.

1. An endorsed handover fences the next committee like an uncertified one.
2. A process counts and resends a logged vote for a handover only while its fence shows that no later round was ticked. Otherwise the former committee restarts, and rule 1 applies.
3. The next committee restarts if its first round would follow a gap. That covers a certificate which the original disks had already stored.

| Option | Result |
|---|---|
| Rule 3 alone, as first proposed | Round H + 1 still gets two values if both rollbacks happen before it has passed, which is easy at 30 s. The test with one round shows that |
| Rule 3, applied to the final seal like a stale one | Not built. The complete block of that seal is a ballot, so a restart would still adopt the gap |
| Never resend a vote for a handover | A power loss of a second delays the handover until the next round is due. `TestPowerLossOfEveryNodeAtEachStepOfAHandover` lost a round |
| Resend it after the discovery | Not built. It helps only if a witness of the rounds in between is reachable |
| Fence the next committee whenever H arrives after round H + 1 is due | Not built. That is every handover at short periods, and any beside a fast clock, so rounds would be lost within budget |

On real processes at a period of 10 s, the script gave round 5 two values before the fix, and `unknown` after it, in one run each.

**Cost.** An outage that outlasts the round of a handover costs up to two restarts, and its rounds are `unknown` instead of `skipped`. The round that is in progress when a late handover arrives is lost too.

**What the assumption on old disks still covers.** If H was already certified, and no node that knows of it is reachable during the first rollback, two committees can publish.
Rule 3 then helps only if the former one has stopped, round H + 1 has passed, and the clocks of the next one are not behind by more than the time since the last served round.
