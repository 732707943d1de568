# CL263: the signal of a cached read aborts TypeScript's background refresh

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "the signal of a completed read does not abort the background refresh" (`sdk/typescript/test/hash-links.test.ts`)

**How it shows.** `deadline_cancels_refresh`: one read a second with a deadline of 100 ms, a round trip of 200 ms and `maxCheckpointAgeMs` of 20 s. After 19 reads, every read gave `checkpoint_expired`, in 4 of 4 clients. Go, and TypeScript without a signal, never expired.

**Cause.** The fix of [CL226](CL226-cached-reads-expire-a-client.md) passed the caller's signal to `startBackgroundRefresh`. It aborts the refresh after the read has returned, and the interval is spent.

**Fix.** That refresh has no signal.
