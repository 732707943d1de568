# CO830 and CO831: repeated reveals filled the links

- **State:** fixed
- **Found by:** a model, in the simulator with coded reveals, and in a run of 120 validators on separate machines with 16,384 pairs at 1 s
- **Tests:** `TestStateRequestsRepeatNoRevealOfALaterRound` and `TestLargeRevealsAreRepeatedOnceAndOnlyToAVotingMember` (`internal/protocol/scenarios/load`),
  `TestReportCopyIsCodedAndLeavesTheReference` (`internal/p2p`)

**Symptom.** Without any fault, the median member sent 7 to 10 MB/s instead of 2.2 MB, seals failed up to 9 views, and 17 of 40 rounds were published, at ages of up to 21 s.
At 4,000 pairs and 500 ms, members sent 5 MB/s for 8 s after some of them had restarted.

**Causes.**

- CO830: a height without progress for 4T requests the state of all members. Each answer had the member's reveal of every later slot, uncoded, whether or not the requester held it.
  It also had the reveal of that height, which above 5,500 pairs can still be in transit. One such request by all members is 14 MB per member and slot, which stalls the next height.
- CO831: a new connection repeated the open reveals, and the answers to the peer's first two state requests did so again. A restarted member needs none of them, and sent its own outdated ones to all.

**Fix.** An answer repeats only the reveal of the requested height, after the connection has had the transfer time for it. A new connection still repeats the open reveals, but large ones only to a voting peer that has not passed their height.
Every repeated or relayed reveal is now [coded](../wide-rounds.md#coding-the-copies).

**Progress.** An open connection loses no message, so a member lacks a later slot's reveal only if it has dropped it as too early, or was passive when it connected. It then requests the reveal from its neighbors, and with the state of that height.

**Cost.** After a reconnection, large reveals are repeated up to one delay later.
