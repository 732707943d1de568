# CL261: one lost request fails every queued page in TypeScript

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "one lost request fails no other read" (`sdk/typescript/test/history-proofs.test.ts`)

**How it shows.** `lost_request_fails_queue`: a proxy dropped one request during 30 concurrent last prices. All 30 failed as unavailable, in 2 of 2 runs. At c8897f3 at most one failed, and in Go none.

**Cause.** The fix of [CL224](CL224-queued-pages-time-out-in-turn.md) treats one timeout as a hung endpoint. By reading, hash links in that queue fail too.

**Fix.** [History proofs](../typescript-history-proofs.md) replace the pages and their queue.
