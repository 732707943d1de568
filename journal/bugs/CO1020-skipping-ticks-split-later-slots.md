# CO1020: ticks that skip rounds split the commits of later slots

- **State:** open. A patch exists
- **Found by:** [a review](../review-time-budget.md#leads-that-were-not-followed) (a model), in the simulator
- **Test:** expected failure: `TestKnownTicksThatSkipRoundsSplitALaterSlot` (`internal/protocol/scenarios/pacing`)

**Symptom.** With 4 Byzantine members of 13 at 500 ms, a round after the stalled launch had no price and omitted up to 4 honest members, in 4 of 200 seeds.

**Cause.** When the stall ended, 3 or 4 members ticked round 12 by their clocks, while the others still committed for an earlier round. The minority joined those commits, but a tick was never lowered.
So in each slot up to round 11, one faulty tick could amplify round 12 at some members only. They committed for 12, and the others for 11.

| Option | Verdict |
|---|---|
| A member whose tick exceeds its tick quorum waits one lead | Not built. The members that see no amplification still commit at once, so it only moves the split |
| Lower the tick unless it was amplified | Not built. Faulty members can amplify it at exactly those members |
| [A tick that skips rounds ends with its slot](../variants/end-skipping-ticks-with-their-slot.patch) | Built, and not adopted. 0 of the same 200 seeds omit a member, but a fixed seed fails |

**The patch** needs `go generate`. When a slot opens beside an open one, a member whose tick skips rounds discards its ticks and its tick quorum, and ticks again by its clock. A status names the first round that its tick skips.
Members in the new slot ignore a skipping tick of an earlier slot, which may still be in transit.

- *Agreement.* No tick rises, and the fence still covers the highest one that was sent. The own tick stays at least the parent's round.
- *Progress.* A tick that skips nothing, or that is of the same or a later slot, counts as before, so a lagging member still follows. An ignored tick is replaced once its sender has the quorum of commits or the final seal, which every member needs for the slot anyway.
  Faulty members can show a quorum of commits to some members only, and could delay the others' next tick in that way before. A false first round changes only whether their own tick counts.
- *Inclusion.* Every member enters the slot with the ticks that it would have without the earlier skip.

**Why it is not adopted.** Seed 218 of `TestFixedSeedsWithOverlappingRounds` at 500 ms takes another course, and has no price in the third round after a handover, in an epoch of 3 rounds.
That round waits for a scheduling header until it has expired, which is [CO312](CO312-waits-before-an-epoch-boundary.md). The course also has three more restarts during a packet loss, which are not traced.
The first version, with which the 200 seeds ran, also ignored the ticks of passive members. Both versions fail that seed alike, and the first passes every other test of the protocol and the simulator.

**Its cost.** One more status when a voting member's first skipped round changes. Sequential rounds are unchanged. The slot in which the ticks first differ can still split, which is [KP4](KP4-unpriced-round-after-outage.md).
