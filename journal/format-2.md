# Format 2: one format for bounds, restarts, history proofs, contracts and overlapping rounds

Five designs each need new signed bytes, and every change of them costs a coordinated switch of all validators. So the format is designed once.
It is built in [the patch series](variants/format-2/README.md), whose `docs/reference/formats.md` has every byte. **It is not part of the product yet.**
The gas and size figures below are calculations from a prototype's measurements (about 6,700 gas per stored leaf). [The contracts](contracts.md) have the measured ones.

## Bounds are one-byte distances, also in results

| Option | Bytes per pair | Pairs per EVM slot | Verdict |
|---|--:|--:|---|
| Two exact 32-bit bounds, and an age | 13 | 2 | 100 random pairs of 400 touch 88 slots: about 700k gas, against a target of 590k |
| Two distance codes, and an age | 7 | 4 | They touch 68 slots: about 570k. Chosen |

The aggregation uses exact integers, and rounds outward once more at the end. The first prototype's codes grew by 5% per step, which needs a table of floating-point origin.
These are piecewise linear with round limits, so a contract computes them, the products stay exact in a JavaScript number, and the last rounding never costs a firm price at a tolerance that is a code.
The cost is a reveal of 57 instead of 32 bits per pair, until reveals are coded as differences.

## Bounds also reach a quorum's estimates

The proposed rule takes the narrowest bounds that over half of the weight supports. The first guess was that abstention by members without a current quote closes its "stale sixth" attack. It does not:
22 stale and 39 faulty members of 120 still certify exact frozen bounds if 20 others report wide ones, and those 20 abstain at 9cdf2d5. So each bound must also enclose the estimates of a quorum.
That needs 42 honest members again. Whoever can widen a bound by this step could also remove the result by abstaining.

## The results tree has a price subtree and a detail subtree

| Layout, with 4 prices per word | 100 of 400 pairs on the EVM | Multiproof of 100 of 4,000 pairs, with details |
|---|--:|--:|
| One tree, whose leaf hashes the price word and the details' hash | 613k gas | 17 KB |
| Leaves of 8 pairs | 593k | Not calculated |
| Leaves of 16 pairs | About 570k | 31 KB |
| Two subtrees. Chosen | 571k | 25 KB, or 11 KB without details |

Price words enter their tree unhashed. That is safe because the root binds the number of groups, which fixes each leaf's depth. The cost is a single path of 18 words at 400 pairs, instead of 9.
Positions follow permanent pair IDs, so a client verifies an old price without that round's committee, whose 54 KB would exceed the target of 16 KB per answer.

## A round carries its frontier

The next header needs the frontier of the history tree. Fetching it separately would add a step to a checkpoint start, a lagging member's jump, a restart's entries and an audit.
With the frontier inside the round, one round suffices to build the next. It costs about 320 bytes per round after a year, beside 9,600 for 400 results.

## A restart is a kind of certificate

A restart's base may lack its own certificate, and certifying it again can give two values after a rollback. A separate restart record would be a new object for the store, the sync, the API and both SDKs.
Instead, the base is an ordinary round with a certificate of the kind `restart`. `Header.Verify` refuses that kind, so code that has not been adapted fails closed.
The base's history leaf is marked, or an inclusion proof would turn it into a price.

The first draft let such a certificate raise the incarnation of whatever committee follows. A model-made review found that unsafe if the base is a handover: the next committee may already run on the header's own certificate.

## The switch from format 1

| Option for the first history root | Verdict |
|---|---|
| A second tree for format 1, certified later | It never halts, but every verifier keeps two trees forever |
| Members reveal their frontier, and a third decides | It never halts, but old rounds become unprovable for good if too few members hold them |
| Each member computes it from all stored rounds, and backfills first if needed | It can cost time, and loses nothing. Chosen |

Two committees of version 1 can give one pair different indexes, which would break permanent IDs. So the first header of format 2 drops a pending change, and members approve only version 2.

## The committee's hash needs no curve arithmetic

The proposal hashed uncompressed keys, so every reader would decompress up to 4,096 points before it knew whether a document is authentic.
The sum of the keys is a field instead, which approving members check with the proofs of possession, and the key tree holds compressed keys.

## Checks so far

The TypeScript SDK and the independent checker each implement the format from its specification. The TypeScript one matched every vector but one, whose expected bound was a calculation error (9.9989999 for 9.999).
Nobody has yet tried to break the second approval of a handover, and the cost of Keccak and of the bounds per round is not measured.
