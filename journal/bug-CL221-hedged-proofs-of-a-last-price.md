# CL221: last prices failed with three healthy gateways

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLongProofOfALastPriceIsNotHedgedAndStartsWithASmallPage` (`client`); "a long proof ..." (`sdk/typescript/test/last-price.test.ts`)

**Symptom.** After 3,000 unpriced rounds at 100 Mbit/s, 30 of 30 concurrent reads failed in Go. At 5 Mbit/s a single one did. The fix of KE20b caused it.

**Cause.** The proof was hedged, so every endpoint sent the same pages of 1.8 MB, and none arrived within the timeout. Its author had seen the duplication, and wrongly judged it harmless.

**Fix.** A proof of over 32 rounds runs as a read of a range, and uses the hash links' pages, which adapt to the throughput. TypeScript still adds an endpoint after each request timeout, and the attempts share their progress.
