# CL70: Behind a proxy, a read by round moved a client to the other branch

- **State:** partly fixed. A load balancer with a backend on each branch can still pass the check for the other branch's price. So can a cache, if its node refuses latest values or attaches nothing.
- **Found by:** an independent tester (a model)
- **Test:** `TestCachedBranchCheckHidesNoForkFromAHistoryRead` (`client`), "a cached branch check ..." (`sdk/typescript/test/hidden-branches.test.ts`); expected failures: `TestKnownLoadBalancerHidesTheBranchOfAHistoryRead`, "known: a load balancer ..."

**Symptom.** nginx had cached the checkpoint's round, and the gateway was then rebuilt on the other branch. Both SDKs returned 90,000 instead of 100,000 from a read by round, and no alarm followed. Round robin over one gateway per branch also returned that price.

**Cause.** A read of history had only the separate check, which the cache or the other backend answered. The fix of KE15 had deleted "mixes backends" from the manual's limits, although it covered only latest values.

**Fix.** Such a read also requests the latest round with the checkpoint as `min_round`, and so gets the node's own version of that round. With the cache, both SDKs now raise the alarm on real processes. The manual has the limit again, and the fork procedure purges caches.

**What remains.** No separate request need reach the backend that gave the price. The tester's balancer case now shows no price, but only because the third request shifts the round robin. A fix needs the attached header on answers of history, which could then no longer be cached for all clients. It was not tried, for lack of time. Nor was a checkpoint that history does not advance: the read would still return the price.

**Cost.** One more request, after the check, in each read of history that skips ahead of the checkpoint.
