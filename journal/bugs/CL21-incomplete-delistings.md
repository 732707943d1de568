# CL21: Both SDKs cached an incomplete list of delistings

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLateDelistingsOfAnotherEndpointServeLaterReads` (`client`); "an endpoint that failed to report its delistings ..." (`sdk/typescript/test/freshness.test.ts`)

**Symptom.** A delisted pair stayed unknown after the only complete gateway had resumed (`clients/omitted_delisting_is_cached`).

**Cause.** The first result was kept for the committee's term.

**Fix.** Answers are merged per endpoint. A late one serves later calls, and an endpoint that has failed is asked again.

**Cost.** Beside a hung endpoint, one read of an unlisted pair per request timeout waits for a hedge delay.
