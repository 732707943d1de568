# CL70: Behind a proxy, a read by round moved a client to the other branch

- **State:** partly fixed. In format 2, each answer is proven against the checkpoint. Format 1 has no such proof.
- **Found by:** an independent tester (a model)
- **Test:** `TestOtherBranchServesNoRoundBeforeTheCheckpoint`, `TestOtherBranchServesNoRoundAfterTheCheckpoint` (`client`); `sdk/typescript/test/forks.test.ts`; expected failure: `TestKnownProxyHidesTheOtherBranchOfFormat1` (`client`)

**Symptom.** nginx had cached the checkpoint's round, and the gateway was then rebuilt on the other branch. Both SDKs returned 90,000 instead of 100,000 from a read by round, and no alarm followed. Round robin over one gateway per branch also returned that price.

**Cause.** A read of history had only the separate check, which the cache or the other backend answered. The fix of KE15 had deleted "mixes backends" from the manual's limits, although it covered only latest values.

**Fix.** A read of history that skips ahead needs every header between the checkpoint and its answer. Hashes link them, whichever backend sends them. On real processes, both SDKs raise the alarm behind the cache, and return no price behind the balancer. The fork procedure purges caches.

**What failed.** The first fix requested a latest value for its attached round. No separate request need reach the backend that gave the price, so it is deleted.

Linking every earlier round to the checkpoint too, as KE18 does for retired terms, was tried in Go. It fixed the remaining case, and broke at least 12 other tests, which were not examined one by one. Among them were the bound on the requests of history reads, and history from a lagging endpoint. Each read would then depend on all later rounds, in any network, so it was undone.

**Cost.** About 1.8 KB for each skipped round. A read first advances a stale checkpoint by a latest value, so those are few. A subscription from a given round and `VerifyRoundJSON` do not: up to 14 days, or 70 MB.

## With history proofs

The text above describes 9cdf2d5. Each answer is proven against the checkpoint itself, so it does not matter which backend or cache supplies the proof. See [the Go SDK on history proofs](../go-sdk-layers.md).
