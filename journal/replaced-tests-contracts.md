# Replaced tests of the contracts and the relayer

[Version 2](contracts-version-2.md) changes what these tests required.

| Test | Why it changed | Now |
|---|---|---|
| `TestTruncationStopsTheVerifier` | It required [KN16](bugs/KN16-truncation-stops-verifier.md) | `TestTruncationVoidsTheStoredResultsAndTheVerifierContinues` has the same faults, and requires that no dropped result is served |
| `TestTruncationStopsTheVerifierOnlyIfThatHasAcceptedALostRound` | The same | `TestTruncationStopsOnlyAVerifierOfVersion1ThatHasAcceptedALostRound` keeps both cases for version 1, and adds them for version 2 |
| `TestHandoverRetiresTheCommittee` | One line required [EV600](bugs/EV600-handover-round-never-stored.md) | That line submits an earlier round of the retired committee |
| `TestBranchThatStaysAheadOfTheOracleStopsTheVerifier` | Version 2 is stopped a step earlier, without a pin | It runs unchanged with version 1. `TestForgedRoundIsProvenAfterARealOneHasReplacedTheTip` covers the event |
| `TestRelayerWithoutPairsKeepsTheVerifierFromExpiring` | The renewal is an update | It expects that action |
| `TestEndpointWithoutHistoryStopsNoUpdateAndNoHandover` | It expected a failed comparison | It requires that none fails |
| `TestGasTable` | The event of [KN8](bugs/KN8-forged-round-behind-real-one.md) costs 3,756 gas | The targets for 10 and 100 pairs are 4,000 higher: 244,000 and 594,000. The others are unchanged |
| `TestRandomlyAlteredArgumentsAreRefused` | It [failed by chance](bugs/RV13-intermittent-contract-tests.md) | The same calls and alterations, on verifiers for which each argument has one valid value |
