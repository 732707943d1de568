# CO20: an equivocating member suppressed the evidence against it

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCommitWithASecondSignatureDoesNotHideAConflict` (`internal/protocol/pool`)

**How it showed.** `core/equivocator_suppresses_evidence`: after one commit under two signatures, a conflicting commit was ignored.

**Cause.** Any second encoding marked the member as an equivocator, whose commits are not verified.

**Fix.** Only a conflict does. A repetition is skipped without a signature check, so the work stays bounded.
That alone would have let a peer prove lost votes by altering the signature of a logged commit, so that proof now needs a verified conflict.

**Cost.** None.
