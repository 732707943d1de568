# SE23: one start during read errors hid the intact history

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestStartDuringReadErrorsHidesNoRoundAfterwards` (`internal/store`), `TestCheckpointMarkerHidesNoEarlierRound` (`internal/store`)

`serving/transient_eio_prunes_history`: all rounds before the configured checkpoint stayed `pruned`.

**Cause.** EIO counted as damage, so the store looked empty, and the node wrote a checkpoint marker over its history.

**Fix.** A marker no longer hides earlier rounds (OP24), and a start during I/O errors removes no marker. So the node runs as if it had
lost its rounds, and serves them again after the next start. `ReadLatestHeader` fails instead, because its callers would report an empty store.

**What failed.** The first fix made such a start fail. That broke the promise that only a damaged fork file prevents a start, and the script
had to be adapted. It runs unchanged again.

The same review of I/O errors changed three more places. Evidence and handovers that were unreadable at a start are read again every 10 s. A
failed rewrite of one committee copy no longer hides the other. A round file of a dropped branch is renamed when another starts at its
index, because it could hide that one after a restart (`TestFileOfADroppedBranchHidesNoRound`).

**Cost.** Until that next start, a node with a checkpoint answers `pruned` for the rounds before it.
