# CL120: A subscription accepted a retired committee's certificate alone

- **State:** partly fixed. The client waits for other endpoints for only 0.5% of the checkpoint's age, from 500 ms, so a slower honest endpoint comes too late. Without any honest endpoint, it is an assumption. [The review](../review-history-proofs.md) calls that wait a trade-off. Waiting for a whole timeout was tried, and broke Isolation.
- **Found by:** a tester of the clients (a model)
- **Test:** `TestRetiredKeysCannotForgeTheLatestPriceBesideAnHonestEndpoint`, `TestStaleCheckpointHidesNoRetirement`, `TestRetiredKeysAtEveryEndpointMisleadOnlyUntilTheRootExpires` (`client`); `sdk/typescript/test/retired-keys.test.ts`; expected failure: `TestKnownRetiredKeysForgeTheLatestPriceBesideASlowEndpoint` (`client`)

**Symptom.** Beside an honest, current endpoint, `oracle watch --from` and both SDKs delivered rounds that retired keys had forged, at 50,000 instead of 100,000.

**Cause.** The checkpoint's committee counts as current, and a subscription did not refresh a stale checkpoint. Nor did `VerifyRoundJSON`. In TypeScript, concurrent reads did not wait for a running refresh.

**Fix.** A subscription from a stale round, `SubscribeAfter` and `VerifyRoundJSON` refresh it first, and concurrent TypeScript reads join the refresh. The tester's subscriptions now end with the fork alarm, and deliver nothing.

**What remains.** With the forging endpoint alone, the answers are those of a network that halted before the handover, whose history must stay readable. The checkpoint's expiry bounds this.

**Cost.** One read of the latest round before such a subscription, at most once a minute.

## With history proofs

The text above describes 9cdf2d5. A stale checkpoint advances only after the other endpoints were asked for its handovers. That also closes the forged latest price, which a model-made review found. The proposal for history proofs confirmed the argument under "What remains". See [the Go SDK on history proofs](../go-sdk-layers.md).

## A longer wait

With a wait of one `RequestTimeout` in `runCrossCheck`, the expected failure no longer shows, since its honest endpoint needs 1.5 s. But one hung endpoint then delays the latest price of a client with a stale checkpoint
by 5 to 10 s instead of 0.5 to 1 s. `TestLatestReadAsksOtherEndpointsForAnOverdueRound`, `TestConfirmedCheckpointNeedsNoFurtherCrossCheck` and others of `client` fail, and
`TestShortDeadlinesReadTheLatestRoundBesideAHungEndpoint` gets no price at all. That would hit every engine that restarts beside a dead gateway, with no leaked key, so it was undone.

No wait can close the bug. Take any wait W, and two runs with the same checkpoint and two endpoints:

- The committee has not changed. The first endpoint is honest, and the second hangs.
- The committee has retired, and the first endpoint serves the rounds of the first run, signed with the leaked keys. The second is honest, and answers after W.

The client has the same inputs until W. Isolation requires the price in the first run, and that price is forged in the second. A sign of life, such as a completed handshake, separates nothing, because a faulty endpoint can give it too.
So a fix must change what retired keys can sign, as for KP11, which needs a new signed format. Nobody else has checked this argument.
