# CL132: A subscription hangs if no single endpoint links its round to the current committee

- **State:** open
- **Found by:** a tester of the clients (a model)
- **Test:** expected failure: `TestKnownHashLinksDoNotSpanEndpoints` (`client`)

**Symptom.** One gateway has rounds 1 to 20, another has round 15 on, and a handover follows. In both SDKs a subscription from round 1 retries, and delivers nothing. At 4f00945 it delivered every round.

**Cause.** The refresh of CL120 reveals the handover, and `followHashLinks` uses only the endpoint that served the old round.

**Fix.** Not attempted. The anchor and the pages could come from any endpoint.
