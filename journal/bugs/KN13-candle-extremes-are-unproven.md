# KN13: an endpoint could hide a verified candle's true extremes and gaps

- **State:** fixed
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** `TestEndpointCannotHideTheExtremesOrGapsOfACompleteCandle`, `TestSDKsComputeTheCandlesOfTheNode` (`client`), "an endpoint cannot hide ..." (`sdk/typescript/test/series.test.ts`)

**Symptom.** The four prices of a verified candle were firm prices of its interval. Only the endpoint claimed that they were the first, highest, lowest and last ones, and what the gaps were.

**Cause.** No header commits to a summary of one pair, so only all rounds prove an extreme, and the SDKs read at most four.

**Fix.** Both SDKs compute each candle from the verified result of every round. The Go SDK and the node share `internal/candles`, and generated cases compare both SDKs with the node.
If no endpoint has a round of an interval, the SDKs still return the endpoint's candle with its four proofs, but never as a complete one.

| Option | Result |
|---|---|
| An option that verifies the extremes | Not built. The default would still look verified |
| Compare the candles of all endpoints, and read the rounds only if they differ | Not built. It proves nothing with one endpoint, or while the honest one is slow |
| A summary of each hour in the header | Not built. It needs a new signed format |
| Read every round | Chosen. `ReadUnverifiedCandles` remains for one's own gateway |

**Cost.** Verified candles take as long as the verified results of their range. By [the earlier measurements](../candles-and-series.md), the hourly candles of a day of 1 s rounds with 4,000 pairs rise from 0.3 s to about 50 s.
The first candle of a node's history is incomplete even if that node has all its rounds, because the round before it proves the start.

**Changed tests.** The tests of forged candles now also refuse the start of each time range, because an SDK otherwise requests no candle. Their forgeries are the same.
