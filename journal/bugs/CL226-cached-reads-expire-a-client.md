# CL226: a client that read only cached rounds expired

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestReadsOfALinkedCachedRoundAdvanceAnAgingCheckpoint` (`client`); "reads of a linked, cached round ..." (`sdk/typescript/test/hash-links.test.ts`)

**Cause.** Such a hit sends no request, so the checkpoint reached its maximum age while the client was in use.

**Fix.** It starts the background refresh of subscriptions, once a quarter of that age has passed.
