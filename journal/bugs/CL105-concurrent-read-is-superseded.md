# CL105: Concurrent TypeScript reads returned the superseded round of a lagging gateway

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "concurrent latest reads all wait ...", "getPairs asks ..." (`sdk/typescript/test/lagging-endpoint.test.ts`)

**Symptom.** Of three reads at once, one or two returned round 1, 10 s after the second endpoint had round 2.

**Cause.** Only the read that had started the polls waited for them. Go had the same rule for the polls of a view.

**Fix.** In both SDKs, a read also waits for running polls, until `HedgeDelay` after their start. If a newer answer lacks its pairs, a TypeScript read is repeated once.

TypeScript's `getPairs` never polled, and now does. That was the tester's lead, and was reproduced only in the test.
