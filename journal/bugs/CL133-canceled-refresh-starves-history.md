# CL133: In a halt beside a hung endpoint, reads of history with a short deadline always failed

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestShortDeadlinesReadHistoryInAHaltBesideAHungEndpoint` (`client`); "a refresh completes although its caller has aborted" (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** 10 of 10 reads with a deadline of 2 s timed out: in TypeScript since the fix of CL120, and in Go also at 4f00945.

**Cause.** Each caller canceled the refresh of the checkpoint, which waited 5 s for the hung endpoint.

**Fix.** A canceled refresh is repeated in the background.

**Cost.** Reads still wait for it, once a minute. In the tester's script the first 3 (Go) or 4 (TypeScript) of 10 reads time out. At 4f00945, 10 and 1 did.
