# CL201: A forged round stayed in the cache after the client had seen its keys retire

- **State:** fixed
- **Found by:** a fixer (a model), when the fix of CL131 did not pass that bug's test
- **Test:** `TestCachedRoundNeedsHashLinksOnceItsCommitteeHasRetired` (`client`); "a cached round needs hash links ..." (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** A client that had accepted a forged round before any endpoint showed the handover (KE18) kept returning it by number afterwards, in both SDKs. It was reproduced with mock endpoints only.

**Cause.** A hit in the cache of 64 rounds skipped the refresh and the hash links.

**Fix.** A hit on a stale round refreshes a stale checkpoint, and counts only if the round is linked or needs no link.

**Cost.** After a handover, a cached round of the old term is read and linked again. With a stale checkpoint, a hit can wait for a refresh.
