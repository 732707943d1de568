# EV1282: the relayer never left a slow EVM node

- **State:** partly fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestRelayerLeavesASlowNode` (`relay/internal/relayer`)

**Symptom.** The first of two `--rpc` nodes answered each request within the timeout of 10 s. At 4 s, updates were 31 to 43 s late. At 8.7 s, each one reverted as too old, and the adapter kept the price from before a fall.

**Cause.** A step has about 10 sequential requests, and no reason to leave a node depended on their duration.

**Fix.** The relayer leaves a node whose latest block, or the verifier's state, has taken over a second to arrive. It ends the step there, unless the steps before it have left every node.
The whole step's duration is no measure, since it includes the oracle's endpoints.
A reviewer (a model) found two gaps in the first version on real processes: one error of the healthy node gave the slow one a whole step (EV1320, 104 s), and only the block was timed, which a cache can serve (EV1321, up to 149 s).
A node that is slow only in the later requests of a step is still not left.

**What it still costs.** A step during which the node turns slow runs to its end, once. The tester's script, which had no new price after 245 s, had one after 94 s without the early end of a step, and after 89 s with it.
By its log, the node turned slow during a step of that second run, so only the test shows the gain of the early end.
With both closed, its scripts had the new price after 19 s and 7 s, in one run each.
