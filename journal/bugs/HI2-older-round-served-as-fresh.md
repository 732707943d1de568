# HI2: after a disk fault, a validator served an older round as fresh

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt` (`internal/protocol/replica`)

**How it showed.** `history/fresh_regression_after_disk_fault`: the node had completed a round with its own vote, served it and lost it.

**Cause.** It counted as recovered once a quorum had answered, although they had not decided that round.

**Fix.** It also needs every round below its log's start and, if the handshake ends at a price height, that height's round. The script passes, and with `--wipe` 0 of 83 attempts regressed.

**Cost.** A node that restarts during a price height is stale until that height is decided.

**With restarts.** The script showed it again in 3 of 12 and 3 of 18 attempts. If the quorum needs the fenced node, a restart continues from that round without its certificate. The node had moved past the
price height, so it counted as recovered, and its latest *certified* round was the one before. It now also waits for a certified round after such a base (`TestNodeThatLostAServedRoundIsNotRecoveredByItsUncertifiedBase`), and 0 of 87 attempts regressed.
