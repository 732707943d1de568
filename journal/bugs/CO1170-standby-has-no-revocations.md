# CO1170: a former standby had no copy of the revocations

- **State:** fixed
- **Found by:** a model that tested the fix of OP1140 on the real programs
- **Test:** `TestRevocationOfAListingOutlastsTheDecisionFile` (`internal/proposals`)

**How it showed.** After a takeover and the manual's removal of a compromised node, the remaining node approved a listing that had been revoked, in 2 of 2 runs.

**Cause.** Only a new decision wrote `admin/revocations.json`, and this node had its decisions from the signer.

**Fix.** Each start of a term writes the copy too. A standby cannot know a revocation that is newer than its last session, so the procedure has the operator repeat that one.
