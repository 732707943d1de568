# SE23: one start during read errors hid the intact history

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOpenDuringReadErrorsFailsAndChangesNothing` (`internal/store`), `TestCheckpointMarkerHidesNoEarlierRound` (`internal/store`)

`serving/transient_eio_prunes_history`: all rounds before the configured checkpoint stayed `pruned`.

**Cause.** EIO counted as damage, so the store looked empty, and the node wrote a checkpoint marker over its history.

**Fix.** `Open` and `ReadLatestHeader` share one search, which fails if it finds no round and any read gave EIO. A marker no longer hides
earlier rounds (OP24), so an affected store also recovers. The script waits for that start to succeed, and had to be adapted to accept its
failure.

The same review of I/O errors changed three more places. Evidence and handovers that were unreadable at a start are read again every 10 s. A
failed rewrite of one committee copy no longer hides the other. A round file of a dropped branch is renamed when another starts at its
index, because it could hide that one after a restart (`TestFileOfADroppedBranchHidesNoRound`).

**Cost.** If no round is ever readable again, the operator must move `rounds/` away, as the error says.
