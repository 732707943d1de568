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
