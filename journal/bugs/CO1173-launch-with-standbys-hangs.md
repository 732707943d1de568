# CO1173: a launch hangs if every session goes to a member's second node

- **State:** open
- **Found by:** [a review](../review-failover-and-clocks.md) (a model), on real processes
- **Test:** none. Each component behaves as its tests require. Only whole networks show the bug, as the absence of a connection in real time.

**Symptom.** Four members each had a signer and two nodes before the launch. The nodes whose addresses are not in the genesis file started first, and got the sessions.
With all eight nodes running, `connected_weight` was 1 everywhere, and no round was published for 45 s, in 2 of 2 runs. The network launched when one member's first node started first.

**Cause.** Every address in the genesis file leads to a standby, which has a random key, so each dial fails. Only an active node announces addresses, and nobody reaches one.
No standby takes over, because no quorum answers it.

**Not tried.** A standby could name its active node to a dialer that expects its member.
