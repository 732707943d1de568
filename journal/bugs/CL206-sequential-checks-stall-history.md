# CL206: A faulty endpoint's postponed checks stalled history at an honest one

- **State:** fixed.
- **Found by:** a tester of the clients (a model)
- **Test:** `TestPendingChecksOfEarlierReleasesAreIgnored`, `TestPastRoundNeedsOneProofHoweverOldItIs` (`client`); `sdk/typescript/test/history-proofs.test.ts`

**Symptom.** After 80 polls of an endpoint that refused stored rounds, one read took 17 s (TypeScript: 13 s) at a gateway 200 ms away, since the fix of CL130.

**Cause.** The read sent the checks one by one.

**Fix.** Reads share one pass with 16 concurrent requests in Go, and 10 in TypeScript.

**Cost.** The first read still waits for every check. By extrapolation, the maximum of 1,024 takes 13 s in Go and 21 s in TypeScript at that distance.

## With history proofs

The text above describes 9cdf2d5. No check is postponed, so a read of history waits only for its own proof. See [the Go SDK on history proofs](../go-sdk-layers.md).
