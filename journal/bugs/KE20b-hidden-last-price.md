# KE20b: one endpoint could hide a newer last price that is stale

- **State:** partly fixed. Endpoints that all hide newer rounds look like a slow round, and reads of history still share one queue at a validator.
- **Found by:** a reviewer of the clients and nodes (a model)
- **Test:** `TestEndpointCannotHideANewerStaleLastPrice`, `TestEndpointCannotHideThePriceOfALaterListing`, `TestDenialDoesNotConfirmACachedLastPrice`, `TestProofOfALastPriceIsNotDownloadedAgain` (`client`); `sdk/typescript/test/last-price.test.ts`

**Symptom.** An endpoint answered `last_priced` with round 1, although round 2 had a price. Both SDKs returned round 1 inside their stale error.

**Cause.** They verified the later rounds only where those could still be fresh.

**Fix.** The endpoint that names a round must supply the pair's certified result in every later one. A price among them fails that endpoint, so a liar
cannot prolong the search beyond the next real price. The rest of a term that does not list the pair is skipped. The client keeps the proven range,
so a read with a short deadline continues where the last one ended. In Go, a denial also used to confirm the cached price up to the latest round.

**Rejected.** A separate proof after the failover would let one liar that names round 1 make the client read the whole history.
Taking the newest answer of all endpoints waits for hung ones (CL60), and proves nothing with a single endpoint.

**Cost.** A new client, and so each `oracle price --last-priced`, downloads one result for each round since the last price.
After 2,897 unpriced rounds, a day at 30 s, the command took 0.29 s and 5.1 MB on loopback, and 0.04 s and 0.28 MB before. The fix caused CL220 and CL221.
