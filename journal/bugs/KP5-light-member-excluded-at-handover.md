# KP5: a timely light member is excluded during a committee change

- **State:** partly fixed. With thousands of pairs, a flood can still keep a light new member out of its first round if the next committee is much larger than the current one.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestLightNewMemberCountsInItsFirstRoundAt8000Pairs`, and the expected failure `TestKnownLightMemberOfALargerCommitteeMissesItsFirstRound` (`internal/protocol/scenarios/sync`, with `-long`)

**Symptom.** With 120 members and 8,000 pairs on 100 Mbit/s, faulty members of both committees and 255 outsiders flood the holders of the handover round. A new member needs 7.52 s to fetch it, and is not counted in the next round.

**Cause.** The wait for such a member was capped at a quarter period, 7.5 s.

**Fix.** The cap is half a period. The wait runs from the parent's publication, so it delays only a round that starts that soon after its parent.
In a single run at the limit of 16,384 pairs, the member needed 13.6 s and was counted.

**Wrong guess.** That run first counted no report at all, with either cap. The simulator's prices exceeded the largest price code above 14,400 pairs; the product was not at fault.

**What remains.** The expected failure grows the committee from 23 to 300 members, after a round of 16,384 pairs. The flooded transfer then takes 20 s, and no wait within the deadline covers that.
A fix needs a member to commit before it holds the parent's prices, which was not attempted.

**Cost.** Such a round waits up to 10.4 s for a missing member at 8,000 pairs, and 15 s at 16,384. At 30 s and up to 4,000 pairs nothing changes. At short periods the higher cap applies to smaller rounds, but not to 120 members with 400 pairs.
