# CL60: Beside a hung endpoint, TypeScript's `getLastPrice` took a timeout

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a stale last price needs no answer of a second endpoint" (`sdk/typescript/test/isolation.test.ts`)

**Symptom.** In `typescript_last_price_waits_for_hung_endpoint`, a stale last price took 5.4 s, and 100 such calls delayed `getRound` by 15 s. With the fix, on a loaded machine, they took 0.4 s and 1.5 s.

**Cause.** The attempt failed on the age of the right answer, so the read waited for the other endpoint, and held one of 32 slots.

**Fix.** The age is checked after the failover, as in Go.

**Cost.** As in Go, the first endpoint can hide a newer last price that is also stale. TypeScript took the newest of all endpoints. [KE20b](KE20b-hidden-last-price.md) ended that.
