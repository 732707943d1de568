# HI604: validators on old snapshots served an old round as fresh

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestLagProofsDelayARestartOnlyAsFarAsTheyProveALag` (`internal/protocol/replica`)

**How it showed.** `history/old_snapshots_serve_fresh_regression`: three of four validators started from snapshots, and served round 1 with `stale: false` for 0.95 s after round 7.

**Cause.** A quorum of answers sufficed, even if all its processes had just started.

**Fix.** A node is recovered only once [the discovery](../discovery.md) has ended, or once members of W/3 have passed their fences.

**Cost.** After a start of most members, latest values are refused or stale for up to 3 s. A single start beside running members is as fast as before.
