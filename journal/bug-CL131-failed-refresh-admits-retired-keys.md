# CL131: After a failed refresh, retired keys forged past rounds

- **State:** partly fixed. A stale answer during the honest endpoints' outage still delays the next refresh by up to a minute.
- **Found by:** a tester of the clients (a model)
- **Test:** `TestUnansweredRefreshIsRepeated` (`client`); "an unanswered refresh is repeated" (`sdk/typescript/test/hash-links.test.ts`); expected failure: `TestKnownStaleAnswerDelaysTheNextRefresh`

**Symptom.** 6 s after an outage of the client's link, `GetPriceAt` returned a forged 50,000 beside an honest, current endpoint.

**Cause.** A refresh without any answer suppressed the next one for a minute, in both SDKs.

**Fix.** A refresh that fails as `unavailable` stays due. The tester's script passes.

**What remains.** Any other outcome starts the interval, and the read whose own refresh failed continues (CL120). A shorter interval was not attempted: in a halt, each refresh waits for a hung endpoint (CL133).
