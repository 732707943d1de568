# RV13: Two tests of the contracts could fail by chance

- **State:** fixed
- **Found by:** a model's review, and a failed run
- **Test:** `TestManualAndALiquidationInAaveAcrossAHandover` (`relay/test`), `TestRandomlyAlteredArgumentsAreRefused` (`relay/internal/contract`)

**Symptom.** One RPC error panicked inside a polled condition, and an installation could count toward a timeout. The second test failed whenever it cut a certificate exactly after its bitmap.

**Cause.** The conditions used `must`. With stored keys, a certificate is valid both with and without its keys, which the second test's premise excluded.

**Fix.** The conditions fail one attempt only, and all prerequisites are built first. A call with keys now goes to a verifier without them.

**Cost.** None.
