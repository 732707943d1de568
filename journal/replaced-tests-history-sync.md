# Replaced tests: history sync

| Test | Now |
|---|---|
| `TestCheckpointRoundIsVerified` (`node`) | The same name in `historysync`. Its case of a missing committee has no replacement yet |
| `TestRepairKeepsItsRoundsWhileTheOnlyHolderLimitsItsRate` | Nothing is staged. `TestValidatorFromAFormat1CheckpointGetsItsHistory` covers a pruned and a hung peer; a holder that ignores 40 requests has no replacement yet |
| `TestStartedGatewayIsFreshFromTheRoundAtTwiceTheSkew` | `TestStartedGatewayIsFreshFromTheNextRound` |
| `TestDamagedRunIsRepairedFromSeveralAnswers` | It answers newest first, and no longer expects 503 until the last answer, because each answer links by hash |
| `TestIdleOutsidersDoNotDelayTheBootstrap` | The same 256 outsiders and limit, against the new bootstrapper |
