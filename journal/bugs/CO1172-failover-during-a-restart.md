# CO1172: a failover at the decision of a restart halted the chain

- **State:** fixed
- **Found by:** a model that tested the fix of CO1103 on the real programs
- **Test:** `TestNextActiveNodeGetsTheRoundThatOnlyItsPredecessorHas` (`internal/node`)

**How it showed.** With one member of four down, an active node stopped sending at its finalize vote for a restart. Its standby needed `accept-data-loss`, and no round followed until the failed node returned.

**Cause.** The fix of [CO1103](CO1103-standby-is-behind-the-log.md) logged the newest certified round, and the base of a restart may have no certificate of its own.

**Fix.** The log has the newest round with whichever certificate links it.
