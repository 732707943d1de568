# OP74: a standby home that was copied before the launch counted as intact later

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead; the fixer reproduced it
- **Test:** `TestStandbyCopyFromBeforeTheLaunchIsLostAfterIt` (`internal/home`)

**How it showed.** On real processes, four validators were killed, and their copies from before the launch were started. The gateway raised the fork alarm; with the fix they wait.

**Cause.** An unused log was lost only if the copy was made after round 1 was due. A standby's key votes elsewhere after the copy.

**Fix.** The time of the first start decides, not that of the copy.

**Cost.** [CO21](CO21-late-launch-from-copied-homes.md) is wider: copied homes on a third of the weight that first start after round 1 was due need an override at round 0.
