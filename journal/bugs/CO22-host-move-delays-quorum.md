# CO22: a quorum that needed one moved member waited two periods

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOneCopiedLogDoesNotDelayABareQuorum` (`internal/protocol/replica`)

**How it showed.** `core/host_move_delays_recovery`: with one of four members down, the next round took 25 s instead of 5 s.

**Cause.** The fix of KP3 waited for every member whenever the quorum needed any copied log.

**Fix.** It waits only if the unconfirmed members have a third of the weight. With less, the answers share a confirmed member with every quorum that has certified a round.

**Cost.** None against 4f00945.
