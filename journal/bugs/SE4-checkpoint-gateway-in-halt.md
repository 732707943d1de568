# SE4, OP15: a gateway from a fresh checkpoint served no round during a halt

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestGatewayServesTheRoundOfItsCheckpointAndAuditsTheNext` (`internal/gateway`)

Shown by `serving/checkpoint_gateway_in_halt` and `operator/gateway_from_checkpoint_lacks_last_round`.

**Cause.** The gateway subscribed after its checkpoint, and never fetched that round.

**Fix.** It shares `ingest.FetchCheckpointRound` with `restore`. `TestStartsAfterACheckpoint` had required 410 for that round, and now
requires the round.

An alert on `oracle_latest_round == 0` covers a node without any round, which exports no age.
