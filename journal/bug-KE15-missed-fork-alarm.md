# KE15: Both SDKs could miss or forget a fork alarm

- **State:** partly fixed. After a real fork, an endpoint that refuses, delays or lies in the fork check can still serve the other branch's price.
- **Found by:** an earlier review (a model)
- **Test:** `TestPostponedBranchCheckSurvivesARestart`, `TestRefusedBranchCheckDoesNotBlockLaterOnes`, `TestCheckpointOfAConcurrentReadGetsABranchCheck`, `TestForkIsSavedIfNoFileCanBeCreated`, `TestKnownEndpointHidesItsBranch` (`client`); "an exported checkpoint keeps a branch check ..." (`sdk/typescript/test/forks.test.ts`)

**Causes and fixes.**
- Postponed checks died with the process. Go writes them to `FILE.pending` before a newer checkpoint, and TypeScript exports them. The next process waits briefly for their answers.
- One header that was always refused blocked later checks. A pass now takes them in random order, and continues through three refusals.
- Check 1,025 was dropped. It now fails that endpoint's attempt.
- A checkpoint that a concurrent read, or another process, had advanced got no check. It gets a postponed one. Only Go has a test of this case.
- `FILE.fork` was not written on a full disk. `FILE.reserve` is overwritten and renamed instead. The test makes file creation fail by a long name; no full disk was tried.
- TypeScript passed an empty range, and continued after a forged answer. They are now a refusal and a failure.

**What remains.** An endpoint of the other branch that refuses or delays the check looks like an honest one under history load. Failing the read is possible, but would let history load stop the latest price, against the Isolation invariant. So the price is returned, and the alarm follows with the answer. An endpoint that sends the trusted round and then another branch's tip shows only to a client that fetches every header in between, with the same conflict. These are trade-offs, not impossibilities. An old round is compared only with the kept headers.

**Cost.** 16 KiB beside each checkpoint. After 1,024 unanswered checks, reads that skip ahead fail until one is answered. The previous release refuses a TypeScript checkpoint while it has `pending`.
