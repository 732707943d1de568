# OP1, CO10: the chain halted one round after the override of a lost round

- **State:** fixed
- **Found by:** two independent testers (models)
- **Test:** `TestOverrideOfALostRoundDropsTheLogOfItsBranch` (`internal/protocol/replica`), `TestRecordsOfAnotherBranchAreDropped` (`internal/protocol/recovery`), `TestCommitForARoundThatTheTipHasReachedIsDropped` (`internal/protocol/signing`)

**How it showed.** `operator/override_replays_abandoned_log` and `core/override_replays_commit_of_dropped_branch`: one round published, and then none.

**Cause.** The log kept the commit of the dropped branch. The pool rejected it, and the member could not commit again.

**Fix.** The start record has `parent_hash`, and the records of another parent are dropped, also without an override. An override drops them when its handshake ends,
and not earlier, because a peer may still supply the round. A log that names no parent is recognized by a commit whose round the tip has reached.

**Cost.** None.
