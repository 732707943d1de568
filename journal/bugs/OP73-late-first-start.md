# OP73: a late first start after an upgrade or a `chown` ends in the override

- **State:** fixed. The unused log of any release is intact, whenever it first starts.
- **Found by:** an independent tester (a model)
- **Test:** `TestInitialLogOfTheFirstReleasesIsIntactAfterTheLaunchTime` (`internal/home`), `TestUpgradeOfHomesThatHaveNeverRun` (`test/operations`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it shows.** `votes/late_launch_loses_unused_log`: unused homes of 4f00945, or copied ones, first start after round 1 was due, and wait with lost votes.

**Why it stays.** The same files fork the chain in [OP60](OP60-legacy-initial-log.md) and [OP74](OP74-standby-home.md). Dating the copy by its birth time would restore the latter.
The manual names both cases, and `wait_reason` no longer claims a time for the copy.
