# CL261: one lost request fails every queued page in TypeScript

- **State:** open. If a page of the smallest size times out at the only endpoint, every read that is queued behind it fails, although the endpoint is healthy.
- **Found by:** an independent tester (a model)
- **Test:** the expected failure "known bug: one lost request fails all queued pages" (`sdk/typescript/test/header-pages.test.ts`)

**How it shows.** `lost_request_fails_queue`: a proxy dropped one request during 30 concurrent last prices. All 30 failed as unavailable, in 2 of 2 runs. At c8897f3 at most one failed, and in Go none.

**Cause.** The fix of [CL224](bug-CL224-queued-pages-time-out-in-turn.md) treats one timeout as a hung endpoint. By reading, hash links in that queue fail too.

**Fix to try.** Fail the queue only after two consecutive timeouts, or if the endpoint has answered nothing since the page began.
