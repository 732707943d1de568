# KE25: smaller status errors

- **State:** partly fixed. A Go snapshot can call a delisted pair unlisted, and a gateway's alert for unpriced pairs fires on holidays.
- **Found by:** reviewers of the clients and nodes (models)
- **Test:** `TestReadAfterAHaltDoesNotShareAnEarlierStaleAnswer`, `TestViewLearnsTheDelistingsBeforeItsCheckpoint`; expected failure: `TestKnownSnapshotCallsADelistedPairUnknown` (`client`)

Fixed: a read that begins after a halt no longer shares an earlier, stale answer, which costs a joined read a second request during a halt. A Go view learns earlier delistings. A gateway that started at a checkpoint indexes the committees that it backfills (SE11).

Open: a Go snapshot makes no request, so it can say `ErrNotListed` where its client says `ErrDelisted`.

There was no time for these, and they have no test: a validator backfills no earlier handovers; only the next scrub finds the loss of both copies of a committee; `OraclePairsUnpriced` fires falsely in a gateway's first weekend and on holidays; the systemd units have never run under systemd. A gateway that restarts in a halt stays `syncing` on purpose (KE13).
