# OP135: an upgrade after the first round of a late launch counts as an old backup

- **State:** fixed. No log counts as a backup, so an upgrade waits only for a quorum.
- **Found by:** an independent tester (a model)
- **Test:** `TestUpgradeWithAQuorumThatNeedsAValidatorFromACheckpoint` (`test/operations`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `votes/upgrade_after_first_late_round_waits`: three members upgraded in place from 4f00945 after one round, and waited without a timeout for the fourth.

**Cause.** The fix of [OP81](OP81-live-backup-from-before-the-upgrade.md) compares the watermark's birth time with the newest round's sample time. 4f00945 creates that file at the first start, which can follow that time.

**Failed attempt.** Comparing only the birth times of the slots, which `oracle init` creates, ended the halt but caused a fork ([OP140](OP140-legacy-backup-over-a-standby-home.md)), and was reverted.

**Why no safe fix exists.** In both of these, the slots are older than round 1, and the watermark and the stored round are created within its period, in that order.

1. A member first starts late, stores round 1, stops and upgrades.
2. A backup with round 1 is copied without its file times onto a standby home, and the original runs on. The standby home is later started with this release.

The contents are equal, and a slow copy gives the same file times. So a tolerance of one period, even for the first round alone, forks the second.
Comparing with the time of the own sample would separate them, but 4f00945 records none: it limits a reveal's `sampled_at_ms` to the round's due time, and its log holds no other time.
The halt ends when the silent member returns, or with a declaration.
