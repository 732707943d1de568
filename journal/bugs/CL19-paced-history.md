# CL19: A slow endpoint delayed history in proportion to the rounds

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSlowEndpointDelaysHistoryByOneTimeout` (`client`); "a short page is returned only if ..." (`sdk/typescript/test/lagging-endpoint.test.ts`)

**Symptom.** A backlog of 80 rounds took 35.6 s, and a history of 30 rounds 29.7 s (`clients/endpoint_paces_history`).

**Cause.** Twice the chain's rate counted as catching up, and a page of one round as a success.

**Fix.** The rule of CL17 also covers a catch-up. After a short page that ends below a verified round, the next endpoint is asked, and the longest page is returned. Measured: 5.4 s in Go, 11.1 s in TypeScript, and 1.0 s for the history.

**Cost.** A long catch-up on slow honest links changes its endpoint after each timeout, and reports that to `OnEndpointError`.
