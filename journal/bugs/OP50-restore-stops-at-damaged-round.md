# OP50: `restore` fetched nothing from a node whose copy of one older round was damaged

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRestoreFetchesTheRoundsAfterOneThatTheSourceHasLost` (`internal/home/restore`)

**How it shows.** `operator2/restore_stops_at_damaged_common_round`: a gateway has rounds 7 to 16, and its copy of round 6, the validator's newest, is damaged. `restore` exits with 1 and stays at round 6.

**Cause.** The search for a fork asks for the newest common round first, and its `unavailable` ended the restore from that node.

**Fix.** If the node is ahead, a failed comparison no longer stops the fetch: rounds that link to the stored chain prove that the chains agree. A proven fork still does,
and the error remains if the node is not ahead. There is no cost.
