# EV1280: a stalled fallback node stopped every further raise of the tip

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestStalledNodeStopsNoRaiseOfTheTip` (`relay/internal/relayer`)

**Symptom.** The second `--rpc` node had stopped before the relayer's last transaction. In congestion, the tip rose once and never again, and the adapter kept the price from before a fall of 30%.

**Cause.** Each replacement moves the relayer to the next node. It took that node's lower nonce for a reorganization, and forgot the fees of the waiting transaction and of each refusal.

**Fix.** A step fails at a node whose nonce is lower, if its latest block precedes the block in which another node first showed the present nonce. Such a node could only take a used nonce.
A reorganization still shows at that other node, and at every node once its chain reaches that block's number.

**Other options.** Skipping every node with an old block would leave none on a chain that builds blocks only on demand. Keeping the state of two nonces would still send transactions to the stalled node.
