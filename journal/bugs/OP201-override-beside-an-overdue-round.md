# OP201: an override never resumed beside a member with an overdue round

- **State:** fixed. The override and overdue rounds are deleted. A restart needs no block that its members lack.
- **Found by:** an independent tester (a model)
- **Test:** `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `override_beside_overdue_round`: one of four members hung while the others certified a round and lost their disks. It then decided that round from its sockets, and waited for a confirmation. The overridden members stayed at its price height.
If they were a quorum, they replaced the served round instead (`TestOverriddenQuorumKeepsTheOverdueRoundOfAReturnedMember`).

**Cause.** They requested the block only from the certificate's signers and from members at later heights. Its only holder was neither.

**Fix.** Once a height has stalled for half the overdue time, a missing certified block is also requested from the other members. That request has its own retries, so it delays no other, and no voting rule changes.
A faulty member can withhold its answer, or send a false description, as before. The tester's script passes in four variants, and keeps the round that had been served.

**Wrong guess.** The first version covered only finalizations. A block that is final by its first notarization is fetched for that notarization.

**What remains.** A member that reads a certificate before its freeze has never built the block. That was shown only in virtual time, and no fix was built.
Discarding such a certificate would fork the chain if a silent member holds the block, and building the own entries helps only if they are exactly the block's. The manual has the remedy, which the expected failure runs.

**Cost.** The recovered round ends the override, so the operators override again at that round, as the manual says.
