# A second verifier from the documents

**Problem.** One implementation cannot show that formats.md suffices. The TypeScript SDK was written from formats.md, api.md, sdk.md and the
vectors, without reading the Go code. It matched the vectors and a live handover on its first run.

| Gap in the documents | Resolution |
|---|---|
| The checkpoint format was missing | Taken from a file of `oracle price --checkpoint`, documented, and tested in both directions |
| Input text is rounded, so `8.00000001` has the code of `8` | A verifier that returns the text would return an unsigned digit. It accepts output text only |
| The vectors' `results` differ from the API's `prices` | Documented |

`expiry_round` can exceed 2^53, and `JSON.parse` of Node 20 cannot read that exactly, so all documents go through lossless-json.

## Cost

Medians of 15 calls of each function, with 120 signers, Node 20.20, on a shared AMD EPYC with a load average over 100.

| Step | 400 pairs | 4,000 pairs |
|---|--:|--:|
| `parseDocument` | 2.2 ms | 17 ms |
| `verifyCertificate` | 44 ms | 44 ms |
| `verifyResults` | 3.8 ms | 37 ms |

The pairing dominates, so a header equal to the newest verified one skips it: 21 single-pair reads of one round took 46 ms in total on a devnet.

The worst cost was the start: 120 proofs of possession took 5.3 s (one run). Verifying their sum would accept a file whose proofs are swapped,
which formats.md rejects, and a randomized batch would be our own cryptography; neither was built. The network ID covers the proofs, so the client
skips them if it is given a `networkId` or a checkpoint.

## The subscription that never failed over

With a major collection in each round, Node.js 20 delivered no round and no error for 90 s after its gateway was stopped. A script of
ten lines (fetch, read a chunk, `gc()`, abort, read) isolated it:

| `redirect` | The second read |
|---|---|
| `error` | Hangs |
| `manual`, `follow` | `AbortError` |

So the link from the signal to the body does not survive a collection with `error`. Switching to `manual` would have relied on
whatever keeps it alive in the other modes. The SDK now cancels the reader itself. Both tests of `garbage-collection.test.ts` time out without that.

## Sharing requests

The Go SDK reads the whole latest round, in binary, for every price. In JSON that is 48 KB at 400 pairs and 475 KB at 4,000, which is
wrong for a browser that wants one price. So a lone read takes its Merkle path, and a read that finds another in flight for its round
joins one request for the whole round. An unchanged latest round is recognized by its hash, and not hashed again.

One client, two TCP proxies that add a round trip of 170 ms to one gateway, the first stalled for 2 s; 400 pairs drawn with
probability 1/rank, 1 s rounds, 12 s per run, alternating runs, load average 90 to 340 on 32 cores. No run had an error.

| Client | Reads/s | Peak connections | Worst p99 of a second | Seconds with p99 above 600 ms |
|---|--:|---|---|---|
| One request per read | 500 | 1,118, 1,133, 1,117 | 2,287, 2,540, 2,559 ms | 4, 4, 4 |
| Shared and hedged | 500 | 5, 4, 4 | 689, 723, 737 ms | 1, 1, 1 |
| Shared and hedged | 20,000 | 7, 6, 6 | 881, 799, 808 ms | 2, 2, 2 |
| Shared and hedged | 200,000 | 8 | 28.5 s, and growing | 12 |

Sharing and hedging were not measured apart. The last row is the limit of one thread, about 60,000 asynchronous calls a second with the
generator; it was not profiled, because the view reads 5.9 to 7.3 million a second.

One pair over 1,000 rounds takes 148 to 178 ms, of which the gateway takes 53 to 60 ms. A range verifies one certificate per term and
the hash links; at 44 ms per certificate, verifying each would take 44 s.

**Wrong first design.** The last price first asked `last_priced`, and verified the later rounds only if that answer was fresh. An endpoint
could then hide a fresh price behind a stale one. It now scans every round that may be fresh before it asks.
