# HI2: after a disk fault, a validator served an older round as fresh

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt` (`internal/protocol/replica`), `TestNodeIsRecoveredOnlyPastTheRoundsThatItMayHaveServed` (`internal/protocol/recovery`)

**How it showed.** `history/fresh_regression_after_disk_fault`: the node had completed a round with its own vote, served it and lost it.

**Cause.** It counted as recovered once a quorum had answered, although they had not decided that round.

**Fix.** It also needs every round below its log's start and, if the handshake ends at a price height, that height's round. The script passes, and with `--wipe` 0 of 83 attempts regressed.

**Cost.** A node that restarts during a price height is stale until that height is decided.
