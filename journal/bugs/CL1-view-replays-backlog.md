# CL1: A TypeScript view replayed its backlog

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a view skips ..." and "waitForRound reads the socket ..." (`sdk/typescript/test/freshness.test.ts`)

**Symptom.** After a gateway restart the engine got 70,000 while the newest round had 100,000. An engine that was slower than the period fell 9 rounds behind (`clients/typescript_view_replays_backlog`, `clients/typescript_slow_engine_falls_behind`).

**Cause.** The view reconnected from its next round, and woke its caller after each buffered event.

**Fix.** A view connects at the latest round, reads its socket continuously, and verifies only the last event. `waitForRound` first lets the events that have begun to arrive be processed. The slow engine now stays 0 rounds behind. A Go view also holds back a batch whose successor has arrived.

**Cost.** An endpoint that stalls within an event delays a held round by up to 1 s. Each skip causes one branch check.
