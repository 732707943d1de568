# CL90: One endpoint's hung fork check stalled a command

- **State:** fixed.
- **Found by:** a review of the manual's changes (a model)
- **Test:** `TestAnotherEndpointSuppliesAWithheldProof`, `TestLatestReadNeedsNoHistory` (`client`); `sdk/typescript/test/history-proofs.test.ts`

**Symptom.** The fix of CL44 made commands wait for fork checks, and `docs/guarantees.md` got an exception to Isolation. Beside an honest endpoint, the wait took the whole timeout, and then missed a fork that this endpoint could have proved.

**Cause.** `CompleteForkChecks` asked only the endpoints that had shown the newest header, and waited for each of them.

**Fix.** In both SDKs it asks all endpoints after `HedgeDelay`, and ends at a fork or once each check is confirmed. The promise has its text of 4f00945 again. The exception also named the wait of a read, up to 1 s in Go. That release had the same wait, and a read asks the next endpoint during it.

A lying second endpoint can now end the wait for a slow honest one. It could already answer the read itself after `HedgeDelay` (KE15).

**What remains.** The honest endpoint may have started at a later checkpoint. A hung first endpoint then looks like a slow one of the other branch until the timeout, and a shorter wait brings CL44 back. The price is still printed, unless it has become stale.

**Cost.** Each other endpoint gets a request for the newest header, and one for each open check, if the wait exceeds `HedgeDelay`.

## With history proofs

The text above describes 9cdf2d5. A command has no check left after its read. The proof comes with the latest round, or from any endpoint after `HedgeDelay`. See [the Go SDK on history proofs](../go-sdk-layers.md).
