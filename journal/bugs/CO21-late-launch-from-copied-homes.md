# CO21: a late launch from copied homes halts

- **State:** fixed. A copied home launches at any time. If it is an old backup, the fence keeps it out of every earlier round.
- **Found by:** an independent tester (a model)
- **Test:** `TestHomeThatIsFirstCopiedAfterTheLaunchTimeKeepsItsLog` (`internal/home`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it shows.** `core/late_launch_after_copy_halts`: the copied members report lost votes. 4f00945 launched.

**Cause.** The fix of [OP5](OP5-log-of-another-key.md) treats such a log as lost, since [OP74](OP74-standby-home.md) also if the copy is older than round 1.

**Why it stays.** The same files result if every operator loses the disk and puts back a backup from before the first start, while a gateway holds the chain.
Voting forks that case, so the members wait. `wait_reason` now names the copy, and `docs/guides/recovery.md` the remedy.
