# CL41: TypeScript waitForRound returned a superseded round after a blocked event loop

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "waitForRound waits for the next connection ...", "the backlog of a failed connection ..." (`sdk/typescript/test/freshness.test.ts`)

**Symptom.** A slow engine got rounds 6 behind the endpoint (`sdk/typescript_view_returns_held_round`).

**Cause.** The stream's timeout fired before the socket was read, and a failed connection counted as having no backlog.

**Fix.** If a later round is due, `waitForRound` waits for the next connection's round.

**What failed.** Waiting only once the connection was closed left the script failing: the call returned between the error and the close.

**Cost.** A disconnected view returns its held round up to 1 s later. It still returns it if the reconnection takes longer, and the timeout is still reported as an endpoint error.
