# KP12: outsiders can take a non-member's connections, and any peer can fill an uplink

- **State:** partly fixed. Outsiders with 256 addresses, in many networks or in its own, can keep a non-member from connecting to a node. A faulty member's requests for stored rounds can use most of an idle uplink.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestNonMembersOfOneNetworkCannotRefuseOrEvictAFollower` (`internal/p2p`), `TestHistoryRequestsOfANonMemberLeaveHalfOfAnUplink` (`internal/protocol/scenarios/load`), and in the same packages the expected failures `TestKnownNonMembersExhaustConnectionSlots`, `TestKnownHistoryRequestsSaturateAnUplink`

**Symptom.** With 256 slots held from different addresses, the slot pool refuses another address. In the simulator, one non-member draws 84.2 of 100 Mbit/s by requesting ascending rounds. Repeating one request drew only about 8 Mbit/s.

**Cause.** All non-members share one pool of 256 slots, which keeps established connections. Sync responses are paced to the link's rate.

**Attempts.** b9e734f, 5ed1b53 and 5f3ea56 did not end it; see [review-uplink.md](../review-uplink.md).

**Fix.** If every address holds one slot, a new one takes a slot of the prefix with the most addresses, chosen byte by byte. So one IPv4 /24 or IPv6 /48 no longer suffices.
While only outsiders have transfers, they get 44 Mbit/s together. Both were measured only in tests.

**Wrong guess.** The first version limited outsiders beside members too. By the code, it either gave them a credit against the members, or let small transfers starve an observer's large one.

**What remains.** A non-member has no identity but its address, so no rule can prefer it to 256 others whose addresses are spread alike. The members of an approved committee are in the mesh, and need no slot.
A member's requests cannot be told from the catch-up that a quorum may need ([KP8](KP8-needed-member-far-behind.md)).

**Cost.** An observer catches up at half the rate. In a full pool, an established outsider of the largest prefix can lose its connection.
