# OP1142: nodes filled their automatic approvals with different listings, so none had a quorum

- **State:** fixed
- **Found by:** a model that tested the operator's tools on the real programs
- **Test:** `TestNodesAtTheirLimitApproveTheSameListings` (`internal/proposals`)

**How it showed.** Twelve listings got their prices at once, after two validators had restarted. Each validator approved 7 of them, and only one pair was listed.

**Cause.** A node has 7 automatic approvals, and gave them to the listings that it happened to check first.

**Fix.** At its limit, a node replaces its automatic approval with the highest ID if it has checked a listing with a lower one. It never drops its own operator's proposal. Those proposals still count toward the limit, so the node that announces many listings approves them only as they close.
