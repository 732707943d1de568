# Version 2 of the verifier, and its relayer

**Problem.** Testers of 0.3.0 never found a stored price that differed from a certified one. They found 29 ways to an outdated price, a missed fork or a blocked relayer.
A contract cannot be upgraded, so all its fixes had to be one version. Options without a number were compared by argument.

## What each fix costs

Each row is the gas of the whole version minus that of a build without the one change, from `TestGasTable` under Osaka with 120 signers.

| Fix | Update | `latestRoundData` | Handover | Deployment |
|---|--:|--:|--:|--:|
| [The last round of a term](bugs/EV600-handover-round-never-stored.md) | 45 | 0 | 5,029 | 34,927 |
| [The event with each certificate](bugs/KN8-forged-round-behind-real-one.md) | 3,756 | 0 | 0 | 15,346 |
| [Void results](bugs/KN16-truncation-stops-verifier.md), on the path of a read | 0 | 2,289 | 0 | 14,302 |
| [The order within a second](bugs/EV605-round-of-same-second-ignored.md) | -103 | 0 | 0 | 27,633 |
| The rest: following a truncation, the checks of orphans and ancestors, and `VERSION` | 46 | 0 | 327 | 155,176 |
| **Version 1, for 1 pair** | 174,116 | 32,683 | 322,703 | 4,596,610 |
| **Version 2** | 177,860 | 34,972 | 328,059 | 4,843,994 |

The event takes 10 and 100 pairs from 239,360 and 589,465 to 243,104 and 593,209, so [those two targets rose](replaced-tests-contracts.md). The earlier estimate of 2,300 gas for it was too low.
An event with only the hash would need the forger's calldata, which a contract in between can hide. The creation code has 23,968 bytes, so the limit of 24,576 is near.
The later fixes of [EV750](bugs/EV750-proven-round-survives-truncation.md) and [EV751](bugs/EV751-stale-restart-keeps-dropped-price.md) add 51,000 gas to the deployment, and under 1,000 to `provePriceAfter`.

## Truncations

| Option | Verdict |
|---|---|
| Stop for good, as version 1 does | Anybody can force it with a public orphan |
| Ignore the truncation | Reads would return results that are not in the chain |
| Void only the times after the restart's base | Several truncations merge into one range anyway, and the submitter of an orphan can store it in every group |
| Void everything up to the dropped tip | Chosen. It is one number beside the table's address, and the restart needs a fresh round, so an update exists |

Voiding takes effect from the next transaction on. Otherwise a flash loan could read a price, submit the restart and an update, and read another.

Reading every path that stops a verifier showed four more that an orphan reaches without a key: a base that replaces the tip, a handover base below the tip, an orphan after such a base has become the tip, and a pinned orphan.
A marked leaf or a restart's certificate now explains the first two, and `baseRestart` the others. Clearing the pins at each truncation was rejected, because a forger could then clear them with forged restarts.
A dropped handover stays a fork, as in the SDKs: its successor may be running.

Since a truncation no longer stops anything, a restart may omit its ancestor and count as one. That is no weaker than an update, which also replaces a tip without a proof of history.
It solves the restart beside `round_retention`, where keeping the header in the relayer would have made one process's disk essential.

## The order of rounds

A slot has 32 spare bits. The round's number would lose the rule that an age counts from the earlier of the timestamp and the sample time. Quarters of a second would end after 34 years, and still tie at short periods.
A second slot costs 5,000 gas per group. The tip's round is free, and resolves every tie but one between two rounds that are both outdated.

## The auditor

Five missed forks had one cause: the relayer saw the oracle through a client whose checkpoint can be on the verifier's own branch.

| Option | Verdict |
|---|---|
| One more case for each error of the SDK | Five exceptions, and the next error would be the sixth |
| A new SDK client without a checkpoint after such an error | It follows every handover from genesis, and gets stuck in the same way |
| Ask every endpoint directly for its first header from each accepted round on | Chosen |

A rival needs no proof of history, because `submitHistory` takes it as its own ancestor. It counts only with a certificate that the verifier can check, so an endpoint cannot raise the alert with invented headers.
An endpoint's word that a header agrees is not verified: it could serve the forged branch anyway, and every other endpoint is asked too.

## The sender

- The planner returns every due action, and a refusal moves on to the next. One action per step had let keys, a large update or unprovable evidence block all prices.
- The first fee cap covers a doubling of the base fee only up to half the limit. At 100 of 200 gwei it is 113.5, which leaves five replacements.
- A refused offer raises only the offers to that node. A demand above eight times the node's own suggestion is met once per `--replace-after`, with the market's fees in between. A hard bound would block prices behind a node that really demands more.
- If no raise fits, the offer returns to the market's, which succeeds once the pool has dropped the transaction.

`TestPricesSurviveRandomFaultsOfThePool` draws these faults for three nodes with the texts of geth, Besu and Nethermind. The sender of 0.3.0 fails it.

## A verifier of version 1

Refusing it would stop the prices of every immutable market, so the relayer serves it and logs a warning. A revert of `VERSION()` identifies it, and the relayer refuses a later version than its own.
The tests deploy the bytecode of 0.3.0 for its forks, restarts and handovers.

## Against a real node

The relayer ran against `geth --dev` 1.17.10 with a devnet: both versions across a handover, and version 2 through a raised minimum tip, a killed relayer, a restart, a truncation and a fork, which ended as `Forked`.
A minimum of eight times the suggested tip first delayed an update by 12 s, with raises of a quarter. Doubling made it 4 s. Besu and Nethermind have not run, so their texts are still imitated.

## Limits

- The contracts are unaudited.
- A relayer that starts over 1,024 blocks after a forged round does not find its event.
- [The two rounds next to a restart](bugs/KN27-rounds-next-to-a-restart.md) settle no order.
