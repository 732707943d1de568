# CL123: Reads of a retired term failed if concurrent, or on a slow link

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestConcurrentReadsOfARetiredTermSucceedOnASlowLink` (`client`); "concurrent reads of a retired term ..." (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** 940 rounds before a handover, all of 32 concurrent Go reads failed on 20 Mbit/s, and a single command on 1.5 Mbit/s. At 4f00945 they succeeded.

**Cause.** For the hash links of KE18, each read downloaded its own page of 1.7 MB, which had to arrive within one request timeout.

**Fix.** Reads share the page that ends at an anchor, and a client requests one page at a time from an endpoint. Pages start at 32 rounds, and grow to what takes 60% of the timeout. A larger one that times out is repeated at 32. The links after the checkpoint use the same pages. In TypeScript, each page also extends the deadline that follows another endpoint's `not_published`.

**Cost.** In the tester's script, the 32 reads take 1.2 s in Go and 2.5 s in TypeScript. On 1.5 Mbit/s, `price --round` takes 6.9 s and `watch --from` 13 s, with timeouts on its standard error; 4f00945 takes 0.1 s. A link must carry 55 KB within a request timeout.
