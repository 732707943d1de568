# CL231: A cached, hash-linked round waited for a refresh in an outage

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestLinkedCachedRoundNeedsNoRefresh` (`client`); "a linked, cached round ..." (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** With a stale checkpoint and a paused gateway, `GetPriceAt` of a cached round took 5 s, or missed a shorter deadline, in both SDKs.

**Cause.** Since the fix of CL201, each hit on a stale round refreshed a stale checkpoint, even if that could not change the result.

**Fix.** A round that was linked under a fresh checkpoint needs no refresh.

**Limit.** Other cached rounds still wait, as CL201 requires: those of the checkpoint's own term, and all while the links depend on an anchor from a stale checkpoint.
