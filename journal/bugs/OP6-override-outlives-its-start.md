# OP6: the override stayed in effect at later starts

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOverrideEndsWithItsStart` (`internal/protocol/replica`), `TestRestartAfterTheOverriddenRoundNeedsNoOverride` (`internal/protocol/replica`)

**How it showed.** `operator/override_outlives_its_start`: a plain start after an overridden one forked the chain.

**Cause.** The first step wrote an intact log.

**Fix.** The override exists only in memory. The log keeps the loss until the next round is stored with this member's price vote.
Clearing it at the end of the handshake would not suffice: up to a period passes before the first vote.

**Cost.** A restart before that round needs a new override.
