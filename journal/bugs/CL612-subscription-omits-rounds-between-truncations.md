# CL612: a Go subscription omitted certified rounds after two truncations

- **State:** fixed
- **Found by:** an independent tester (a model), on the released programs
- **Test:** `TestSubscriptionDeliversTheRoundsBetweenTwoTruncations` (`client`)

**Symptom.** A second truncation preceded the acknowledgement of the first. The buffered rounds between both restarts were never delivered, and no error said so.

**Cause.** The range that a consumer must review spans both restarts, and the subscription also used it to decide which buffered rounds were dropped.

**Fix.** The verifier keeps each proven truncation by itself, and only those ranges drop a round. See [the state of truncations](../truncation-state.md). **Cost:** none.
