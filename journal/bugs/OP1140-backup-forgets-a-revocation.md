# OP1140: a restored backup approved a listing that the operator had revoked

- **State:** fixed
- **Found by:** a model that tested the operator's tools on the real programs
- **Test:** `TestRevocationOfAListingOutlastsTheDecisionFile` (`internal/proposals`)

**How it showed.** An operator revoked a delegated listing, took the documented backup, lost the home and restored it. The node approved the listing automatically, and the pair was listed within 9 s, in 2 of 2 runs.

**Cause.** The revocation was only in `admin/proposals.json`, which the backup omits because it also holds approvals.

**Fix.** The node copies its revocations into `admin/revocations.json`, and reads that file if the other is missing. An old copy can only withhold an approval. A revocation that is newer than the backup is lost with the home, as the recovery guide now says.
