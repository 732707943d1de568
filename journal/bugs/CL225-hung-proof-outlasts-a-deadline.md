# CL225: an endpoint with hung history stalled every last price

- **State:** fixed, from the first round of format 2 on.
- **Found by:** an independent tester (a model)
- **Test:** `TestHungHistoryOfOneEndpointDelaysALastPriceByOneHedge`, `TestLastPricesOfTwoPairsAreReadConcurrently` (`client`); `sdk/typescript/test/last-price.test.ts`

**Symptom.** Beside a preferred endpoint that hung on old ranges, 8 of 8 reads with a deadline of 3 s failed. Without a fault, 30 pairs at a round trip of 200 ms took 22 s instead of 6 s. The fix of CL221 caused both.

**Cause.** A probe of the latest round restored that endpoint before each unhedged proof. All pages of an endpoint shared one queue.

**Fix.** Each read hedges its first page of 32 rounds, outside that queue. That demotes such an endpoint just before the rest, and lets every retry make progress.

**What remains.** Hedging the large pages too was CL221. Those still share one queue: in the tester's script, 30 pairs took 52 to 55 s after 5,400 unpriced rounds, and 10 to 11 s for the next 700 or so.

## With history proofs

The text above describes 9cdf2d5. A result names its last priced round, so the proof is one hedged request without pages. See [the Go SDK on history proofs](../go-sdk-layers.md).
