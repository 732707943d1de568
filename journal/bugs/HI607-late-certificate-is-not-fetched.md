# HI607: a base's late certificate was not fetched after 16 restarts, or after another handover (also CO608)

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestEveryUncertifiedBaseGetsItsCertificate` (`internal/historysync`), `TestManifestListsEachBaseUntilItsCertificateArrives` (`internal/store`)

**How it showed.** `history/base_certificate_not_fetched`: after 17 restarts, only the returning holder served the base. `core/gateway_never_certifies_handover_base`: a gateway answered `unknown` for a handover that all its upstreams served.
By reading, a peer could also give a node that catches up any old base with its restart's certificate instead of its own.

**Cause.** The search found bases by walking back through the newest 16 incarnations and the newest handover.

**Fix.** The manifest lists each uncertified round before its record is written, whether it is appended or backfilled, until its own certificate is stored.
The scrub adds those of older stores. Each search covers the newest 16 and 16 random others, and `oracle restore` covers all.

**Cost.** One write of the manifest per uncertified round. Most such rounds were never certified, so they stay listed, and cost up to 32 small requests to 8 sources each minute.
