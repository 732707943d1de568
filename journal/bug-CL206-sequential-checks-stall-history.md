# CL206: A faulty endpoint's postponed checks stalled history at an honest one

- **State:** partly fixed. Hundreds of open checks still delay the first read of history at a distant endpoint by more than a timeout.
- **Found by:** a tester of the clients (a model)
- **Test:** `TestManyPostponedChecksDoNotStallHistory` (`client`); "a read of history sends its postponed checks concurrently" (`sdk/typescript/test/required-checks.test.ts`); expected failure: `TestKnownHundredsOfPostponedChecksDelayHistory`

**Symptom.** After 80 polls of an endpoint that refused stored rounds, one read took 17 s (TypeScript: 13 s) at a gateway 200 ms away, since the fix of CL130.

**Cause.** The read sent the checks one by one.

**Fix.** Reads share one pass with 16 concurrent requests in Go, and 10 in TypeScript.

**Cost.** The first read still waits for every check. By extrapolation, the maximum of 1,024 takes 13 s in Go and 21 s in TypeScript at that distance.
