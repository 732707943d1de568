# Signatures: BLS in G1 for votes, Ed25519 for commits

## Problem

A validator has 60 ms of one core per round. With 120 members it receives 120 commits and at least three
sets of votes (notarize and finalize for the seal, notarize for the prices). Every published round also
carries a certificate, which is stored forever, sent with each price and checked by each client.

## Measurements

`GOMAXPROCS=1 go test ./chain -run '^$' -bench . -benchtime 300ms -count 3`, on an AMD EPYC virtual machine
shared with other jobs, blst 0.3.17. Ranges cover the three runs.

| Operation | Time |
|---|---|
| Ed25519 sign | 20 to 31 µs |
| Ed25519 verify | 71 to 72 µs |
| Verify 120 commits (Ed25519) | 5.8 to 6.7 ms, so 48 to 56 µs each later in the same run |
| BLS sign | 0.18 ms |
| BLS verify, 1 signer | 1.2 to 1.4 ms |
| Aggregate 81 shares, then verify | 0.07 ms, then 1.4 to 1.6 ms |
| Aggregate 667 shares, then verify | 0.55 ms, then 1.9 to 2.2 ms |
| Client: certificate and Merkle root of 400 pairs | 1.6 to 1.7 ms |
| 120 proofs of possession, once per committee | 166 to 174 ms |

The two BLS variants were compared with direct blst calls, three runs each, under heavier load:

| Operation | Signatures in G1 | Signatures in G2 |
|---|---|---|
| Sign | 0.19 to 0.22 ms | 0.59 to 0.64 ms |
| Verify | 1.42 to 1.52 ms | 1.59 to 1.65 ms |
| Decode a compressed signature | 18 µs | 37 to 40 µs |
| Decode an uncompressed signature | 0.47 µs | 0.95 µs |
| Compressed signature, key | 48, 96 bytes | 96, 48 bytes |

## Options

The totals are computed from the figures above, for one certificate of 81 signers.

| Option for votes | CPU per certificate | Certificate size | Verdict |
|---|---|---|---|
| Ed25519, each verified | 3.9 to 5.8 ms; 32 to 48 ms at 667 signers | 5199 bytes | Each certificate is on the critical path, and it grows with the committee |
| BLS, each verified | about 110 ms | 63 bytes | Over the budget by itself |
| BLS aggregate, compressed shares | 3.0 ms, half of it square roots | 63 bytes | Saves 48 bytes per vote for twice the CPU |
| BLS aggregate in G2 | 1.7 ms, and 0.4 ms more per own vote | 111 bytes | Smaller keys, which are sent only once |
| **BLS aggregate in G1, uncompressed shares** | **1.5 ms; 2.7 ms at 667 signers** | **63 bytes** | Chosen |

Threshold BLS was not measured: it needs a key generation ceremony per committee and fits uneven weights badly.

Commits cannot use the same method. Each signs a different message, so an aggregate still costs a hash to the curve and
a Miller loop per signer, and a seal needs each commit to be verifiable alone. Verified singly, 120 BLS commits would cost about
160 ms against 6 ms with Ed25519, which is also in the standard library and serves as the TLS identity. Reveals
need no signature, because they open a signed digest: checking 120 of them takes 0.41 ms.

BLS signatures are unique, which the leader lottery requires. An Ed25519 signer could choose its nonce and grind tickets.

## Costs, and what the tests found

- An invalid share fails the whole aggregate, and finding it takes further verifications of 1.4 ms each.
- Aggregating keys requires proofs of possession, which make loading a 120-member genesis cost 170 ms of CPU.
- Wrong assumption: that a 96-byte share has one encoding. blst's deserializer also accepts a compressed point and
  ignores the remaining 48 bytes. `Aggregate` now rejects the compression flag.
- The proof of possession does not cover the Ed25519 key, so a member entry without `public_key` passed as the
  all-zero key, a point of small order for which anyone can sign. `VerifyKey` now rejects every key of small order, and every
  encoding that is not a canonical point.

## For comparison: the median

`ComputeResults` in the same run, with random weights, 2% abstentions and 1% outliers:

| Members x pairs | 120 x 400 | 120 x 4000 | 1000 x 400 | 1000 x 4000 |
|---|---|---|---|---|
| Time | 1.6 to 1.7 ms | 16.6 to 16.9 ms | 19 to 20 ms | 218 to 247 ms |

At 120 x 400 it costs as much as one certificate. At the larger sizes it dominates, because it sorts each pair's column.
