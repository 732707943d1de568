# CL223: after a handover, a denial hid a last price that Go had proven

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDenialDoesNotHideAKnownLastPriceAfterAHandover` (`client`)

**Symptom.** With the honest gateway down, a false `never_priced` gave `no_price`.

**Cause.** The fix of CL222 discarded the cache, and with it the knowledge that a price exists.

**Fix.** The client keeps one priced round of each pair, as TypeScript does. The read is now `unavailable`, where it returned the cached price before CL222.
