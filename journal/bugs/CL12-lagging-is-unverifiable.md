# CL12: A lagging gateway was reported as unverifiable

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestEndpointThatCatchesUpDuringAnAverageIsNotUnverifiable` (`client`); "a lagging endpoint is unavailable ..." (`sdk/typescript/test/lagging-endpoint.test.ts`)

**Symptom.** A Go average and a TypeScript last price blamed an honest gateway (`clients/lagging_gateway_is_unverifiable`).

**Cause.** In Go, the gateway stored more rounds before the window between two pages. TypeScript took a short range for a forgery.

**Fix.** These are `not_published` and `unavailable`. Both answers are still rejected, so it has no cost.
