# KE25: smaller status errors

- **State:** partly fixed. It is fixed for delistings in format 2. For one in format 1, a snapshot says "not listed", which is true, until its client has loaded the old committees.
- **Found by:** reviewers of the clients and nodes (models)
- **Test:** `TestReadAfterAHaltDoesNotShareAnEarlierStaleAnswer`, `TestDelistingsNeedNoListOfPairs`, `TestViewLearnsTheDelistingsBeforeItsCheckpoint`, `TestFirstSnapshotKnowsTheDelistingsBeforeTheCheckpoint` (`client`), "a first whole round knows ..." (`sdk/typescript/test/delistings.test.ts`), `TestReadOfALostCommitteeStartsTheRepairOfItsHandover`, `TestReadOfALostCommitteeByItsHashStartsARepair` (`internal/store`)

Fixed: a read that begins after a halt no longer shares an earlier, stale answer, which costs a joined read a second request during a halt. A Go view learns earlier delistings. A gateway that started at a checkpoint indexes the committees that it backfills (SE11).

After a start from a checkpoint, a snapshot said `ErrNotListed` where its client said `ErrDelisted`. In both SDKs, the first snapshot of each committee now waits for one endpoint's list of pairs. That costs a request to each endpoint, and at most `HedgeDelay`.

A read that missed both copies of an old committee started no repair, because the store cannot tell that hash from an invented one. A read of a stored round now reports its committee's handover as damaged. These two fixes ran only in the tests.

A miss by hash alone now wakes a task that follows `previous_hash` from the active committee. It caches each link and reads only the missed document again, so an invented hash costs no I/O.

Open:
- A snapshot still says `ErrNotListed`, which is true, if that list is late or omits the delisting, as it does for a pair that is listed again. An unbounded wait was tried: a hung `/v1/pairs` then stalled the latest round for 5 s, against Isolation.
- So does a TypeScript view or subscription without a selection of pairs. The same wait broke two of its tests, one of which requires that a view sends nothing but its stream, and was undone.

These break no promise, and have no test. The systemd units have never run under systemd. A gateway that restarts in a halt stays `syncing` on purpose (KE13).

## Nodes

`OraclePairsUnpriced` fired falsely in a gateway's first weekend and on holidays, because a closed market and failed sources certified the same `no_price`. Format 2 certifies the reason,
which `oracle_pair_no_price` has as a label, so the alert no longer guesses from a week of metrics (the last case of `deploy/alerts_test.yml`).

## SDKs, with history proofs

A committee lists its former pairs, so neither SDK asks an endpoint for the list of pairs. The two open cases of snapshots above are closed for format 2.

For format 1, `TestKnownSnapshotCallsAPairThatWasDelistedInFormat1Unlisted` (`client`) is the expected failure. It also requires the right status once the download in the background has ended.
A snapshot's methods wait for no request, so a fix would have to load every committee of format 1 before each client's first latest round: 53 requests in the measured chain, against Isolation.
