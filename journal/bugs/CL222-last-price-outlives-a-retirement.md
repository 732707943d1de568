# CL222: the proof of a last price outlived the retirement of its keys

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLastPriceIsVerifiedAgainOnceItsCommitteeHasRetired` (`client`); "the proof of a last price is repeated ..." (`sdk/typescript/test/last-price.test.ts`)

**How it showed.** By reading: the mistake of CL201, in the cache of last prices. The tests show that the old proof was reused; no forgery was run.

**Fix.** Both SDKs discard the proven ranges when a term retires.

**Cost.** After each handover, a client downloads the proof again, with its hash links.
