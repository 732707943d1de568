# SE7: a repair discarded the rounds of an incomplete response

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFetchRoundsReturnsTheCompleteFramesOfATruncatedResponse` (`internal/store/ingest`), `TestRepairKeepsTheRoundsOfAnAbortedResponse` (`internal/gateway`)

`serving/repair_discards_received_rounds`: one round stayed damaged behind a link of 2 Mbit/s.

**Cause.** Each request asked for 256 rounds, and a timeout or an abort dropped those that had arrived.

**Fix.** A request asks for at most the rest of the run, and keeps its complete frames. With staged rounds, a failed request is repeated
three times. The gateway's test also passes with only the fix of SE3, so the first test was added.
