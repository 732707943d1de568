# OP707: after the loss of a signer's data, a revoked approval returned at a later failover

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestFirstSessionOfAnEmptySignerDecidesTheApprovals` (`internal/node`)

**Symptom.** The standby took over from an empty signer, and showed no approval. At the next failover, the primary uploaded its old approval, which completed a quorum.

**Cause.** A node without the file uploaded nothing, so the signer could not tell "no approvals" from "never asked".

**Fix.** The first session stores a marker for an absent file, and later nodes then delete their copies.
