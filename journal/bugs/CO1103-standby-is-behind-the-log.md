# CO1103: a failover during a round halted the chain

- **State:** fixed
- **Found by:** a model that tested the core on the real programs
- **Test:** `TestNextActiveNodeGetsTheRoundThatOnlyItsPredecessorHas` (`internal/node`)

**How it showed.** The active nodes of two members out of four stopped sending between their reveals and their price votes, and then exited. Their standbys took over, but needed `accept-data-loss`, and no round was published. That happened in 6 of 17 such failures.

**Cause.** A node completed the certificate with its own vote, stored the round, and replaced the log at the signer. That drops the vote and the block, because the store has them. A standby gets the log, but not that store.

**Fix.** Each replacement of a signer's log includes the newest round. The next active node verifies and stores it before it starts its machine. If it lacks the parent, it fetches that first, and then starts another session.
The transcript is not included. The other voters hold its reveals, and store them when they get the certificate.

**Options.** A separate file at the signer would add a request and a sync to every round. Keeping the votes and the block in the log would change the signing rules of every node, and keep the reveals for a round longer.

**Cost.** One encoded round more per replacement, between a node and its signer. Its effect on the price age was not measured.
