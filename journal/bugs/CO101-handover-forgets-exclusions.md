# CO101: after a handover, faulty members can exclude the same slow member twice more

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestExclusionsOfAMemberOutlastAHandover` (`internal/protocol/round`)

**Symptom.** 2 of 7 members abstain, and one honest commit is a fifth of the period late. Rounds 4 and 5 had no price, and so had the first two of the next committee.

**Cause.** A member's own exclusions counted only under the same committee hash.

**Fix.** They are counted by public key. The tester's script passes.

**Cost.** The longer wait for such a member also lasts across a handover.
