# CL121: A lagging gateway's past rounds were unreadable after its restart

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestSyncingEndpointServesRoundsBeforeTheCheckpoint` (`client`); "a syncing endpoint serves ..." (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** Both SDKs and the commands refused past rounds that the gateway served over HTTP, and that 4f00945 read.

**Cause.** The fix of KE15 requests the checkpoint's round, and took only `not_published` to mean that the endpoint is behind. A node that has not caught up since its start answers `syncing`.

**Fix.** Both codes mean that. A lying endpoint could already answer `not_published`.
