# SE13: a gateway ignored a fork from before its checkpoint

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestGatewayTakesOverAForkFromBeforeItsCheckpoint` (`internal/gateway`), `TestTwoRoundsBeforeTheCheckpointProveAForkOnlyWithUnexpiredKeys` (`internal/store`)

`serving/checkpoint_gateway_ignores_fork`: it served latest prices beside an upstream with the alarm.

**Cause.** Each of the fork's two headers was compared only with the stored rounds.

**Fix.** `RecordForkPair` also compares them with each other. The committee of each must have been active on the stored chain, and must not
have expired. Before the checkpoint, a stored handover dates a retirement. Retired keys could forge its timestamp, so the successor's
`expiry_round`, which a hash fixes, bounds it too.
