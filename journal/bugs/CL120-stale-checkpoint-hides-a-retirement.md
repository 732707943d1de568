# CL120: A subscription accepted a retired committee's certificate alone

- **State:** partly fixed. The client waits for other endpoints for only 0.5% of the checkpoint's age, from 500 ms, so a slower honest endpoint comes too late. Without any honest endpoint, it is an assumption. [The review](../review-history-proofs.md) calls that wait a trade-off. Waiting for a whole timeout was not tried.
- **Found by:** a tester of the clients (a model)
- **Test:** `TestRetiredKeysCannotForgeTheLatestPriceBesideAnHonestEndpoint`, `TestStaleCheckpointHidesNoRetirement`, `TestRetiredKeysAtEveryEndpointMisleadOnlyUntilTheRootExpires` (`client`); `sdk/typescript/test/retired-keys.test.ts`; expected failure: `TestKnownRetiredKeysForgeTheLatestPriceBesideASlowEndpoint` (`client`)

**Symptom.** Beside an honest, current endpoint, `oracle watch --from` and both SDKs delivered rounds that retired keys had forged, at 50,000 instead of 100,000.

**Cause.** The checkpoint's committee counts as current, and a subscription did not refresh a stale checkpoint. Nor did `VerifyRoundJSON`. In TypeScript, concurrent reads did not wait for a running refresh.

**Fix.** A subscription from a stale round, `SubscribeAfter` and `VerifyRoundJSON` refresh it first, and concurrent TypeScript reads join the refresh. The tester's subscriptions now end with the fork alarm, and deliver nothing.

**What remains.** With the forging endpoint alone, the answers are those of a network that halted before the handover, whose history must stay readable. The checkpoint's expiry bounds this.

**Cost.** One read of the latest round before such a subscription, at most once a minute.

## With history proofs

The text above describes 9cdf2d5. A stale checkpoint advances only after the other endpoints were asked for its handovers. That also closes the forged latest price, which a model-made review found. The proposal for history proofs confirmed the argument under "What remains". See [the Go SDK on history proofs](../go-sdk-layers.md).
