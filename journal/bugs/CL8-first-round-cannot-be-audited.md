# CL8, OP16: the round after a gateway's checkpoint could not be exported or audited

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestGatewayServesTheRoundOfItsCheckpointAndAuditsTheNext` (`internal/gateway`)

Shown by `clients/first_round_cannot_be_exported` and `operator/export_fails_for_first_round_of_gateway`.

**Cause.** An audit needs the parent round, which the gateway lacked.

**Fix.** That of SE4. Like a validator, the gateway holds the checkpoint's own round without its transcript, so every round whose reveals it
serves has its parent.

A store that 4f00945 began, or whose upstreams all start after the checkpoint, still starts one round later. That round must be audited at
another node.
