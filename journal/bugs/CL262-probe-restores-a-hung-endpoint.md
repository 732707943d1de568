# CL262: a probe restores an endpoint with hung history during a proof's first page

- **State:** fixed, from the first round of format 2 on.
- **Found by:** an independent tester (a model)
- **Test:** `TestHungHistoryOfOneEndpointDelaysALastPriceByOneHedge` (`client`); `sdk/typescript/test/last-price.test.ts`

**How it shows.** `probe_restores_hung_endpoint`: the fault of [CL225](CL225-hung-proof-outlasts-a-deadline.md), with a round trip of 90 ms to the hung endpoint and 50 ms to the healthy one. In both SDKs the first read succeeded, and the next 6 exceeded their 3 s, in 2 of 2 runs. The endpoint hangs on first pages too, so this is not CL225's stated remainder.

**Cause.** The demoted endpoint's probe starts with the read of the latest round, and ends after the first page has gone to the healthy endpoint. So nothing demotes it again, and it gets the unhedged rest. Each retry proves only 32 more rounds.

**Fix to try.** Start the rest at the endpoint that delivered the first page.

## With history proofs

The text above describes 9cdf2d5. The only request is hedged, so a restored endpoint with hung history costs one `HedgeDelay`. See [the Go SDK on history proofs](../go-sdk-layers.md).
