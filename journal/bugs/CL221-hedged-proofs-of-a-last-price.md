# CL221: last prices failed with three healthy gateways

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLongProofOfALastPriceIsNotHedgedAndStartsWithASmallPage` (`client`); "a long proof ..." (`sdk/typescript/test/last-price.test.ts`)

**Symptom.** After 3,000 unpriced rounds at 100 Mbit/s, 30 of 30 concurrent reads failed in Go. At 5 Mbit/s a single one did. The fix of KE20b caused it.

**Cause.** The proof was hedged, so every endpoint sent the same pages of 1.8 MB, and none arrived within the timeout. Its author had seen the duplication, and wrongly judged it harmless.

**Fix.** A proof of over 32 rounds runs as a read of a range, and uses the hash links' pages, which adapt to the throughput. TypeScript still adds an endpoint after each request timeout, and the attempts share their progress.

**Cost.** In one run of the tester's script, with three gateways at 100 Mbit/s, all 30 reads after 2,800 unpriced rounds succeeded: in 17 s and 173 MB in Go, and 21 s and 204 MB in TypeScript.
Without any proof they took about 1 s and 10 MB. One read after 1,475 rounds at 5 Mbit/s took 5 s.
