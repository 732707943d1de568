# CL202: Hash links from a forged anchor stayed valid after the client had seen its keys retire

- **State:** fixed
- **Found by:** a fixer (a model), in a search for the mistake of CL201 elsewhere
- **Test:** `TestHashLinksFromAStaleCheckpointEndWithItsCommittee` (`client`); "hash links from a stale checkpoint end with its committee" (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** The keys of two retired committees had leaked, and the client's stale checkpoint was in the second one's term. It linked a forged first term to a forged round of the second (KE18). After it had verified the next handover, both SDKs still returned rounds of that forged term. It was reproduced with mock endpoints only.

**Cause.** The linked hashes and anchors lasted as long as the process.

**Fix.** If the checkpoint was stale at the request for an anchor, the next handover discards them all.

**Cost.** A process that has requested an anchor in a halt downloads the headers again after the next handover.
