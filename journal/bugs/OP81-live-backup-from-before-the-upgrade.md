# OP81: a live backup from before the upgrade counted as an original

- **State:** fixed. An old log is fenced like any other, so it can truncate history and cannot give a round two values.
- **Found by:** an independent tester (a model)
- **Test:** `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` (`test`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `recovery/live_backup_from_before_upgrade_forks`: three of four homes were restored from copies taken under 4f00945, and forked within the 6 s for which the intact member was paused.

**Cause.** Those logs have no identity file, and the first start confirmed them at once.

**Fix.** A used log without an identity file stays unconfirmed until the handshake has ended. The script no longer forks: the three members find their votes lost, and wait.

That wait still timed out: with the intact member stopped, the three forked after 20.6 s. An original's files are older than its newest stored round, and a copy's are newer.
A log with such a birth time now has no timeout, like any other copy. The three waited for the 45 s of the run, and found their votes lost when the fourth started. An upgrade in place keeps the timeout.

**Why the rest cannot be fixed.** Those releases record no clean stop. So such a backup has the same files as a home that was moved and then upgraded, which must resume once every member has answered.

**Cost.** If a third of the weight upgrades at once while a member is silent, rounds wait two periods, and at least 20 s. With four members and a period of 1 s, in one run each,
two new rounds took 20.9 s instead of 1.9 s. With every member up, or with one upgrade at a time, they took at most 2.0 s.
