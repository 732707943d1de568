# CL220: one denial hid a last price whose proof was slow or failed

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDenialDoesNotHideALastPriceWhoseProofFails` (`client`); "a denial does not hide ..." (`sdk/typescript/test/last-price.test.ts`)

**Symptom.** Beside an endpoint that answered `never_priced`, TypeScript gave `no_price` if the honest proof took over 5.5 s. The fix of KE20b caused it. Go did so after a failed proof.

**Cause.** A denial counted whenever no attempt succeeded, and it started a deadline to which the proof's pages were no progress.

**Fix.** A denial counts only if no endpoint has shown a price. A long proof has no such deadline (CL221). A failed proof is now `unavailable`.
