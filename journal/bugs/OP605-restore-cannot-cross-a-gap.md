# OP605: `oracle restore` stored no round after a gap of the gateway

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestRestoreStoresTheRoundsAfterAGapOfItsSource` (`internal/home/restore`)

**Symptom.** Validators on snapshots got none of the 180 rounds of a gateway that had started from a later checkpoint. The documented recovery then made those rounds orphans.

**Cause.** The command only fetched the successor of the newest stored round.

**Fix.** It first takes what each URL can append. It then jumps over the gaps of the remaining URLs, starting with the URL whose history continues earliest. An empty store without a checkpoint starts at that round, through the handovers from genesis. The exit code is 1 while a gap remains.

**Cost.** None.
