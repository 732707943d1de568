# CO602: old disks restarted before their handshakes with the pending members had ended

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestLagProofsDelayARestartOnlyAsFarAsTheyProveALag`, `TestDiscoveryStartsAgainWithEachNewQuorum` (`internal/protocol/replica`)

**How it showed.** `core/restart_ignores_pending_members`: the new members ran at a round trip of 300 ms, and the old ones restarted first. Both committees published.

**Cause.** The wait covered only the tip's committee, and counted from the start of the process.

**Fix.** [The discovery](../discovery.md) waits 3 s from the last connection of a quorum whenever a handover was possible.

**Cost.** That of [the discovery](../discovery.md).
