# Verifying prices on the EVM

**Problem.** Most users of an oracle read it from a contract, and none could read this one. A prototype had verified format 1 and estimated format 2.
It had no bounds, restarts or defense against a caller's choice of round.

All figures are thousands of gas for whole transactions under Osaka, with 120 members and random pairs of 400, averaged over 20 selections. Gas does not depend on the machine's load.

## Gas, step by step

| With 117 signers | 1 pair | 10 | 100 | Kept |
|---|--:|--:|--:|---|
| Target | 180 | 240 | 590 | |
| Level-order multiproof, as in the formats ([patch](variants/evm-level-order-multiproof.patch)) | 182.5 | 251.9 | 624.1 | No |
| Depth-first multiproof, entries read from calldata, no transient writes in a direct call | 180.1 | 245.4 | 605.1 | Yes |
| And a complete proof whose extra entries are flagged ([patch](variants/evm-flagged-complete-proof.patch)) | 180 | 245 | 601 | No |
| Instead, a complete proof whose siblings are the other words; a faster scan of the bitmap; unchecked time arithmetic | 178 | 243.6 | 593.7 | Yes |
| And the key table's address derived from a nonce in the tip's slot ([patch](variants/evm-table-address-from-nonce.patch)) | 177 | 242.1 | 592.2 | No |
| Without the nonce, after the fixes of the [review](review-contracts.md) | 180 | 245 | 595 | **The result** |

The patches change only the Solidity, and apply to the commit "Lower the gas of multiproofs". Two changes were also measured alone, by removing each before the review:

| Change | 10 pairs | 100 | 400 |
|---|--:|--:|--:|
| No transient writes if an account calls directly | 2 | 15 | 23 |
| The complete proof | 0 | 9 | 0 |

**The result meets every target with 120 signers (174, 239, 589, and 323 for a handover). With 117 it misses two, by 2% and 1%. Real certificates have 81, and cost 230, 295, 645 and 379.**
A non-signer costs 1.4k, so certificates with the late votes would save 56k per update, more than all of the above. They were [built later](late-votes.md), which also showed that the 239 for 10 pairs is a favorable sample of about 241.

What failed:

- The guess that the level-order loop was the cost. Depth-first order halves a single path (190 instead of 469 gas per level), but took 31k instead of 30k for 68 groups: solc spends about 200 gas per leaf on the stack.
- The flagged complete proof saved 4k instead of the calculated 13k, since three loops then run over all 100 entries.
- The nonce saves 1.5k, meets no further target, and ties the contract to Ethereum's rule for addresses.
- The optimizer's runs: 1,000,000 instead of 1,000 saves 0.2k to 0.7k per update, and costs 783k at deployment. The setting is 10,000.

The fixed costs of one pair are the transaction (21k), the pairing (103k) and hashing to the curve (13k). A group costs 5k of storage and 0.5k of calldata.

## Keys

| 81 signers | Update of 1 pair | Once per committee |
|---|--:|--:|
| Keys of the non-signers in calldata, with a multiproof | 416 | 0 |
| Keys in contract code | 229 | 5,596 |

Both are built. With tables alone, a verifier would be useless after each handover until somebody paid 5.6 million gas, or 38 million under Amsterdam, and a handover of 321k would be nominal.

## One slot per four pairs

A price word is full, and a stored one also needs a time. It replaces the four status bytes by 32 bits of seconds. A second slot would cost 5k per group, 340k for 100 pairs.
So the contract knows neither a round's number nor why a price is missing, and firmness follows from the reader's own limits. The stored time is not limited to the block's: two rounds ahead of the block would lose their order.

Rounds increase per group, not globally. Otherwise anybody could censor a pair, by sending a newer round of another one first.

## Truncation needs the tip

Each update writes the newest round, its incarnation and 15 bytes of its hash, for 2.9k. A header of a later incarnation must then prove the first header from that round on in its own history.
The simpler rule, to submit each restart's first header and compare its `previous_round`, fails: a relayer can skip the restart that truncated, and submit only a later one.

Only a fresh header becomes the tip, whichever function submits it. At first any newer one did. Old rounds could then delay a restart for 600 blocks, and a public orphan could stop a verifier that had served none of its prices.

## The caller's choice of round

| Option | Verdict |
|---|---|
| One update per group and transaction | It leaves read, update, read: two prices in one flash loan |
| An update counts from the next block | It needs a second slot, and no consumer could prove its own price |
| One round per block, for all pairs | Anybody could censor a relayer |
| Reads revert after an update in the same transaction | It breaks every batch that pushes a price and liquidates |
| A read returns the replaced value if that meets its limits, and else the new one | Chosen. The caller could have omitted the update anyway, so the old value adds no risk |

No rule for the latest price can remove the choice, because a contract cannot know what was withheld. `provePriceAfter` has none.

## Retired keys as evidence

If retired keys prove no fork, a forged handover that is submitted first can never be challenged. If they always do, any leak of old keys stops every consumer for good.
They count for one day after the handover's submission, and never beyond the 14 days for which they are assumed secret. Evidence from before a verifier's checkpoint never counts, or no replacement could be deployed.

There is no recovery key. Whoever can choose the branch after a fork, or the committee after an expiry, can set a price.

## Do the tests notice a missing check?

A script removed each condition and each verifying call of the Solidity in turn: 145 mutants. The first tests let 34 survive, among them a `submitFork` that ignored its second signature.
With the tests added for those, 13 survived, and one more got a test afterwards. By reading, eleven of the rest only replace another check's error, or need a quorum to sign a malformed vote.
The last is the bound on a pair ID, which keeps a read out of the mappings' slots, and has no test. The assembly was not mutated.

## Not built

- A cache of verified roots. The tip's 15 bytes are too few to authenticate a header, and the whole hash costs every update 5k.
- A history of rounds for `getRoundData`, at 22k per group and update.
