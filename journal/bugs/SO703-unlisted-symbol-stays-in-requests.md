# SO703: discovery left an unlisted symbol in OANDA's requests

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestDiscoveryReadsTheListingOfEveryAPI` (`internal/feed`)

**Symptom.** OANDA lists only the inverse of a pair, and no second vendor confirms it. The default symbol stayed in each poll, so all of that source's pairs failed.

**Cause.** Only a pair without any listed route was excluded.

**Fix.** After the comparison, a pair is excluded there if the symbol that the source would request is unlisted.
