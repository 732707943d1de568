# Certificates with the late votes

**Problem.** A round is published with the first quorum of votes, 81 of 120, and a contract pays 1,400 gas for each non-signer.
Real transactions therefore cost 230k, 295k, 645k and 379k, against [targets](contracts.md) of 180k, 240k, 590k and 350k. Validators were already over their CPU target, so nothing could be added to each round.

## Options

Only the chosen design was built. The others were rejected by argument.

My first guess was that every validator receives the late votes anyway. On the fast path only about 20 aggregators do, so a sum at the node that gets the request would have served a bare quorum at five of six validators.

| Question | Option | Outcome |
|---|---|---|
| When are the votes summed? | Before the publication | It delays every price until the slowest member's vote |
| | After each round, and sent to the subscribers | A sum costs 1.9 ms and each receiver a pairing, in every round, although a relayer wants one round in hundreds |
| | Votes go to everybody | Six times the vote messages |
| | On request | Chosen |
| What does an aggregator send? | Its shares, as a `PartialQuorum` | 11 kB, and the requester cannot tell whether the aggregator or the voter has forged one |
| | A certificate that it has verified | Chosen. Validators, gateways and the Go SDK then share one function: ask several sources, and keep the valid answer with the most signers |
| Where are the votes kept? | In the replica, which drops a height once it is published | It would lengthen the protocol loop's steps |
| | In the transport's handler, before the loop's queue | Chosen. The replica is unchanged |
| Where does the result go? | Into the stored round | Immutable responses, streams and the store's append-only files would all change |
| | In memory, on a route of its own | Chosen. A handover that is submitted over 128 rounds late costs 56k more, once |

## Invalid votes

The sum starts from the stored certificate, and a candidate replaces it only after it has passed the same verification as any round. So no bug in the search can produce an invalid certificate.
A failed group is halved, depth first, for at most 21 pairings per round, which finds one invalid share among 1,024. Its sender is ignored for 4,096 rounds, so the searches end even if a third lies.
A member can request every round, which costs an aggregator one sum per round, on one core at most. Each member has two votes and two flags per round, in a ring of 132 rounds.

A source can still end the wait early with a certificate that adds one signer: the others then have 200 ms. That costs only gas, and faulty members can do the same by withholding their votes.

## Measurements

`go test ./internal/latevotes/exchange -bench .`, with 120 members:

| An aggregator's work | Per round |
|---|--:|
| Keeping the votes, outside the protocol loop | 45 µs, 44 kB allocated |
| The sum, only if somebody requests it | 1.9 ms |

The lab ran real processes in five regions, all on 3 cores of a loaded machine. Each certificate was requested from the gateway as soon as it served the round.

| Members | Pairs | Period | Rounds | Waiting for a core, per validator and round | Stored signers | With the late votes | Time of the request |
|--:|--:|--:|--:|--:|---|---|--:|
| 30 | 40 | 2 s | 30 | 0.2 s | 21 to 25 | 30 in every round | 9 to 24 ms |
| 120 | 8 | 10 s | 5 | Not recorded | 81 to 103 | 117 to 119 | 0.5 to 0.7 s |
| 120 | 400 | 20 s | 12 | 9.8 s | 81 to 104 | 90 to 119, median 115.5 | 0.4 to 0.7 s |

No run with 120 members had all signers. With 40 validators per core, some get the certificate before they have voted, and then cast no vote; or their vote follows the 500 ms.
I did not separate those two causes. The first run suggests that neither occurs with enough cores, but **120 signers on 120 machines is an extrapolation.**

In the last run, anvil executed the gateway's calldata under Osaka, with stored keys, and `oracle-relay` submitted the handover. Each figure is thousands of gas, averaged over the same 20 selections of pairs:

| Signers | 1 pair | 10 pairs | 100 pairs | 400 pairs | Handover |
|---|--:|--:|--:|--:|--:|
| Target | 180 | 240 | 590 | | 350 |
| 117, three rounds | 179.1 to 179.3 | 248.0 to 248.2 | 590.4 to 590.6 | 758 to 759 | |
| 116 | 180.7 | 249.6 | 591.9 | 760 | |
| 115 | 182.0 | 250.9 | 593.3 | 761 | |
| 112 | 186.3 | 255.3 | 597.7 | 766 | |
| 104 | | | | | 346.9 |

Some sends of my script reverted with `FutureRound`, because `evm_revert` sets anvil's clock back. They succeeded once the script had set the clock.

**The target for 10 pairs is missed even with 120 signers.** These selections touch 9.75 groups on average, those of `TestGasTable` 9.35, and the expectation is 9.67.
So the 239k of that test is a favorable sample, and the mean over all selections is about 241k. For 100 pairs, the three counts are 67.8, 68.6 and 68.5, so its 589k stands.

## Not built

- A vote after the decision, which would add the members that the certificate has overtaken. It changes the voting rules, and the signer's.
- Late votes at a standby. It has no member's key, so no aggregator answers it.
