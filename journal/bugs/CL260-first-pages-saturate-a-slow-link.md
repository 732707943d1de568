# CL260: concurrent last prices fail on a slow link, with healthy endpoints

- **State:** fixed, from the first round of format 2 on.
- **Found by:** an independent tester (a model)
- **Test:** `TestLastPricesOfAllPairsShareASlowLink` (`client`); `sdk/typescript/test/last-price.test.ts`

**How it shows.** `first_pages_saturate_link`: 30 pairs, 60 unpriced rounds, three healthy gateways, 2 Mbit/s. Up to 5 reads failed in Go, and up to 10 in TypeScript. Concurrent latest reads took up to 5 s. At c8897f3 none failed, and latest reads took under 0.7 s. One gateway suffices. At 5 Mbit/s all succeed.

**Cause.** Since the fix of [CL225](CL225-hung-proof-outlasts-a-deadline.md), first pages bypass the endpoint's queue and are hedged. All of them share the link, and time out together.

**Fix to try.** Bound the concurrent first pages of a client, and start the timeout and the hedge delay only once a page is requested.

## With history proofs

The text above describes 9cdf2d5. A last price downloads one round of its pair, about 4 KB, instead of pages. See [the Go SDK on history proofs](../go-sdk-layers.md).
