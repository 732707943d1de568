# CL207: Beside a hung endpoint, each read of history at a lagging one waited for a refresh

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestEndpointBehindTheCheckpointServesHistoryBesideAHungOne` (`client`); "an endpoint behind the checkpoint serves history ..." (`sdk/typescript/test/required-checks.test.ts`)

**Symptom.** 8 of 8 reads took 5 s, since the first fix of CL131.

**Cause.** The answers `behind` and `syncing` counted as an outage of all endpoints.

**Fix.** Such a refresh counts as incomplete, with the bounded wait and the remainder of CL131.
