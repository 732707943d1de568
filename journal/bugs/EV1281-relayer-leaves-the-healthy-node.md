# EV1281: the relayer returned to a node that discards transactions after every update

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestNodeThatDiscardsTransactionsDelaysOnlyOneUpdate` (`relay/internal/relayer`)

**Symptom.** The first of two `--rpc` nodes accepted transactions, and did not pass them on. Every update was 45 s late with the default flags.

**Cause.** The relayer left the node that had just received a replacement, and not the one that had held the transaction. The next node got nothing until the next replacement, and was then left too.

**Fix.** After a change of the node, the relayer sends the waiting transaction to the new one. It suspects a node only of a transaction that this node has had. That costs one request for each change.

**Other option.** Leaving the node before the replacement would delay that replacement by a timeout whenever the fallback hangs.
