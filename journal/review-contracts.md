# Model-made review of the contracts

A model that had not written the contracts read all of their Solidity and the relayer's planner, and tested each suspicion on generated chains in go-ethereum's EVM and in anvil.
It is not an audit. The assembly was checked by reading, and not fuzzed beyond the existing property tests.

## Promises

| Promise | Verdict |
|---|---|
| A stored or proven word is under the root of a header with a quorum's final certificate | Held. The group count fixes each leaf's depth, both root functions require increasing positions and consume their input, and they agree wherever a proof's length fits both |
| An adapter serves the pair that it names | Held. The ID count fixes the depth of the name's leaf |
| Less than a quorum signs nothing | Held. A non-signer that the bitmap scan missed would have to sign, and the hash, the curve and the sign bit fix each key |
| A retired committee, another network or another incarnation signs no price | Held |
| A restart's certificate proves a handover and no price | Held, also if the base is a handover: every path to a price calls `verifyFinal` |
| Nobody can corrupt a key table | Held |
| One transaction sees one price for the same limits | Held. A delegated account has code, so it cannot take the `tx.origin` shortcut |
| No two headers of one chain stop a verifier | Held |
| A fork stops reads | Broken by findings 1 and 2 |
| A restart only pauses updates until a relayer submits it | Broken by findings 3, 4 and 5 |
| A caller cannot choose among rounds | Broken by findings 6 and 7 |

No input produced a wrong price without the keys of a quorum.

## Findings

Each test failed on the reviewed version.

| | Needs | Finding | Test |
|--:|---|---|---|
| 1 | A quorum's keys | A forged **restart** captures the verifier. `submitHistory` refuses the honest headers for their lower incarnation, and the relayer concludes that the oracle's nodes are behind. The forged price stays, and `oracle_relay_diverged` is 0 | `TestForgedRestartStopsTheVerifier` |
| 2 | A quorum's keys | A branch that stays **15 s ahead** of the oracle is never compared, because the verifier accepts such rounds and the relayer compares only a tip that the oracle has reached. After 10 blocks the price was forged, and the metric 0 | `TestBranchThatStaysAheadOfTheOracleStopsTheVerifier` |
| 3 | No key | After a restart, anybody can precede the relayer's `submitHistory` with the next genuine round of the old incarnation, which makes it revert with `WrongAncestor`. That worked 100 times out of 100: once for each round between the tip and the base, so 600 blocks with a heartbeat of 10 minutes and rounds of 1 s | `TestOldRoundsDoNotDelayARestart` |
| 4 | No key, a truncation | Anybody can make a public orphan of any age the tip through `submitHistory`, which serves no price. The restart then stops a verifier that no consumer has read a dropped round from | `TestStaleOrphanDoesNotStopAVerifierThatServedNoPriceOfIt` |
| 5 | No key, a truncation to an uncertified handover | An orphan at the handover's height passes `challengeHandover`, so a verifier that never accepted it stops as `Forked` | `TestOrphanOfAHandoverBaseDoesNotStopTheVerifier` |
| 6 | No key, a fork before the deployment | Rounds before the checkpoint are accepted from either branch, if the committee is the same | `TestRoundsBeforeTheCheckpointAreRefused` |
| 7 | No key | A handover's round is announced. A trader whose order settles in that round submits either the settlement or the handover, which voids the order | `TestTraderCannotVoidAnOrderWithAHandover` |

The keys of a quorum that retired within the last day can stop a verifier for good. The manual states that trade-off.

## Fixes

Each finding is fixed, and its test kept. That of 7 became `TestNoHandoverOrRestartVoidsAnOrder`. The fixes cost an update about 1,000 gas.

| | Fix |
|--:|---|
| 1 | An incarnation certifies no round from the next restart on, so such a header proves a fork |
| 2 | The relayer remembers a tip that is ahead, and compares it later. If it was forged, `pinTip` keeps the next one for `challengeTip`. An event with each certificate would let it prove every forged round, but costs each update a calculated 2,300 gas |
| 3, 4 | Only a header within `MAX_UPDATE_AGE`, or a handover, becomes the tip. An orphan that young can still stop the verifier, since a consumer could have used it |
| 5 | A term whose handover is a restart's base ends at that restart. Another handover still proves a fork, or a forger would choose that kind of certificate |
| 6 | Rounds before the checkpoint are refused |
| 7 | `submitAncestor` proves a past round by the history of a current header, so retired keys still sign nothing |
