# KN24: the restart of a member that the quorum needs loses the round in progress

- **State:** open. It takes a fault beyond the budget, and costs one round
- **Found by:** a model, in the simulator
- **Test:** expected failure: `TestKnownRestartOfANeededMemberLosesTheRoundInProgress` (`internal/protocol/replica`)

**How it shows.** One member of four is down, and another stops for a second. If that second covers the due time, or begins before its vote for the price block, the round is `unknown`. The next round is on time.
Simulated with stops from 200 ms before to 90 ms after the due time, 23 of 30 lose their round. Release 0.2.2 finished such a round, usually without prices.

**Cause.** The new process cannot tell its disk from an old one, so it is fenced in each round that has started.

**What helps now.** If more than a third has voted for the price block, the restart keeps it, and the members [endorse](../endorsements.md) it.

**Options,** by argument. None is built.

| Option | Result |
|---|---|
| Endorse a base without support | The exhaustive search finds two values after a rollback |
| Repeat a vote of more than half of the weight | Two of four members are not more than half |
| Repeat a vote of more than a third that has not restarted | It seems safe without faulty members, if those votes are proven fresh. Beside faulty members it is unsafe at a seal height, whose votes an intact log may lack. So it covers one delay of a round |
| Lower the fence if a quorum has seen no vote | Two members of four that have forgotten their votes are both unfenced, and certify two blocks |
| The same, but each member that has run since the round's start grants that to one member per instance | At most one member can then sign twice, which seems safe. It covers a stop before the round's reservation. That member's report is usually empty, so the round would lack prices if the quorum needs it |

If all members restart, no rule can finish a round that has no support: the same disks result from a rollback after another block was certified.
The last option is the one to try. It changes the fence, so it needs its own exhaustive search.
