# CL120: A subscription accepted a retired committee's certificate alone

- **State:** partly fixed. If neither the checkpoint nor any endpoint shows the retirement, the forged rounds still pass.
- **Found by:** a tester of the clients (a model)
- **Test:** `TestStaleCheckpointHidesNoRetirement` (`client`); "a stale checkpoint hides no retirement ..." (`sdk/typescript/test/hash-links.test.ts`); expected failure: `TestKnownRetiredKeysForgeHistoryIfNoEndpointShowsTheHandover`

**Symptom.** Beside an honest, current endpoint, `oracle watch --from` and both SDKs delivered rounds that retired keys had forged, at 50,000 instead of 100,000.

**Cause.** The checkpoint's committee counts as current, and a subscription did not refresh a stale checkpoint. Nor did `VerifyRoundJSON`. In TypeScript, concurrent reads did not wait for a running refresh.

**Fix.** A subscription from a stale round, `SubscribeAfter` and `VerifyRoundJSON` refresh it first, and concurrent TypeScript reads join the refresh. The tester's subscriptions now end with the fork alarm, and deliver nothing.

**What remains.** With the forging endpoint alone, the answers are those of a network that halted before the handover, whose history must stay readable. The checkpoint's expiry bounds this.

**Cost.** One read of the latest round before such a subscription, at most once a minute.
