# OP122: old copies did not wait for members that joined later

- **State:** assumption. If a third of the weight is rolled back across a handover, a node that knows of it must be reachable during the [discovery](../discovery.md), which now also finds members that joined later. Otherwise the run equals a power failure before the handover, and both committees publish.
- **Found by:** an independent tester (a model)
- **Test:** `TestForkRaisesTheAlarmAndIsResolved`, `TestSnapshotsOfAllHomesLoseNoRoundOfTheGateway` (`test/operations`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `votes/old_copies_ignore_new_members`: all four homes were restored from copies taken while a fifth member was pending. They forked at once while it was stopped.

**Cause.** The wait of [KP3](KP3-old-copy-of-the-log.md) covered only the committee of the copy's newest round.

**Fix.** It also covers the pending committee.

**Why the rest cannot be fixed.** Earlier copies do not name the new members, and equal a move of all validators in a network that never changed.

**Cost.** After a move of a third of the weight at once, a silent or faulty pending member halts the network until the operators declare their moves.
