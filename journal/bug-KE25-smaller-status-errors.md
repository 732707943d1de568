# KE25: smaller status errors

- **State:** partly fixed. A snapshot can call a delisted pair unlisted, a gateway's alert for unpriced pairs fires in its first weekend and on holidays, and a node that loses both copies of an old committee repairs it only after its next scrub.
- **Found by:** reviewers of the clients and nodes (models)
- **Test:** `TestReadAfterAHaltDoesNotShareAnEarlierStaleAnswer`, `TestViewLearnsTheDelistingsBeforeItsCheckpoint`; expected failures: `TestKnownSnapshotCallsADelistedPairUnknown` (`client`), `TestKnownReadOfALostCommitteeStartsNoRepair` (`internal/store`), and the last case of `deploy/alerts_test.yml`

Fixed: a read that begins after a halt no longer shares an earlier, stale answer, which costs a joined read a second request during a halt. A Go view learns earlier delistings. A gateway that started at a checkpoint indexes the committees that it backfills (SE11).

Open:
- A snapshot makes no request, so it can say `ErrNotListed`, which is true, where its client says `ErrDelisted`. Loading the delistings in `GetLatestRound` fixed that, but a hung `/v1/pairs` then stalled the latest round for 5 s, against Isolation. It was reverted.
- A read that misses both copies of an old committee fails, and starts no repair. The store cannot tell that hash from one that a client has invented. No fix was tried.
- `OraclePairsUnpriced` fires falsely in a gateway's first weekend and on holidays. A closed market and failed sources certify the same `no_price`, and a gateway knows no trading hours.

These break no promise, and have no test. A validator that starts at a checkpoint fetches no earlier handovers, as the manual says. The systemd units have never run under systemd. A gateway that restarts in a halt stays `syncing` on purpose (KE13).
