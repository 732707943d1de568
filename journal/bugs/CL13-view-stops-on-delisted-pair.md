# CL13: A TypeScript view stopped on a gateway that did not know a delisted pair

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a subscription omits a delisted pair ..." (`sdk/typescript/test/subscription.test.ts`)

**Symptom.** After its gateway started from a checkpoint, a view of selected pairs stopped for all of them (`clients/typescript_view_stops_on_delisted_pair`).

**Cause.** The gateway refused the stream with `unknown_pair`, and the SDK repeated that request forever.

**Fix.** A node without all committees accepts any pair in a stream. For other nodes, the SDK omits the pairs that the latest round certifies as unlisted. If a round lists one again, it reconnects before it yields that round.

**Cost.** One latest read after each such refusal.
