# EV604: A verifier returned prices from before its deployment

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestRoundsBeforeTheCheckpointAreRefused` (`relay/internal/contract`)

**Symptom.** `prove-round` made `provePriceAfter` accept a round below `CHECKPOINT_ROUND` (`contracts/round_before_deployment_is_accepted`).

**Cause.** `submitAncestor` checked only the later header.

**Fix.** It also checks the ancestor.

**Cost.** One comparison in `submitAncestor`, and nothing for updates.
