# PU4: One refusing node raised the tip 800-fold

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestRefusingNodeRaisesNoFeeAtAnother` (`relay/internal/relayer`)

**Symptom.** The healthy node got 40 gwei instead of 0.05, after 33 s (`public/refusing_node_inflates_fee`).

**Cause.** Every refusal counted as a held transaction for all nodes, and caused no failover.

**Fix.** Refused fees count per node, and each refusal moves to the next node.

**Cost.** A transaction of an earlier process must be outbid at each node separately.
