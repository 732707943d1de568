# CO1260: repaired members stayed excluded, so a later attack halted the chain

- **State:** partly fixed. The halt is gone, but the first rounds of such an attack miss a deadline of 5 s
- **Found by:** a model that recorded 120 validators on separate machines
- **Test:** `TestRepairedMemberCountsAgainWhileViewsKeepFailing` (`internal/protocol/scenarios/voting`)

**How it showed.** Members of 11% were Byzantine, and then restarted as honest programs. Other members of 33% attacked 10 s later. At a period of 1 s, no round was published for the 54 s of that attack.
A second run lost 26 of 31 rounds, and one height had 39 failed views. Without the first episode, all 40 rounds were published.

**Cause.** A member that signs something invalid is excluded until a frozen height stalls. The quorum needed the repaired members, and the attackers helped to nullify each view. A new view counted as progress, so no height stalled.

**Fix.** A height also counts the excluded members again after every 16 views. In the test, round 3 had no end after 868 views before. It now takes 2.2 s, and the next round takes 0.35 s.

| Option | Result |
|---|---|
| Forget the exclusions once they reach a third | Not enough. The test halts with a quarter excluded, because the attacker is never excluded |
| Forget a member's exclusion when it reconnects | Not built. A faulty member could then force a search for its invalid share in every view |
| Forget them after 8 views | Not built. Attacks within the budget reach 8 views, and the exclusions shorten those |
| Forget them after 16 views | Chosen |

**Cost.** The first round that needs a repaired member still fails 16 views, which took about 0.35 s each between regions, so it can miss its deadline. After each 16 views, faulty members cost one more search for invalid shares.
With 120 members at 1 s, the case then missed 4 of 31 deadlines instead of 26. `TestKnownFirstRoundThatNeedsARepairedMemberIsLate` is the expected failure.
