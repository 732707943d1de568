# CL132: A subscription hangs if no single endpoint links its round to the current committee

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestHashLinksSpanEndpoints`, `TestSubscriptionSpansNodesWithPartsOfARetiredTerm`, `TestHashLinksOfAnotherEndpointAdmitNoForgedRound` (`client`); "the hash links of a ... span endpoints" (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** One gateway has rounds 1 to 20, another has round 15 on, and a handover follows. In both SDKs a subscription from round 1 retries, and delivers nothing. At 4f00945 it delivered every round.

**Cause.** The refresh of CL120 reveals the handover, and `followHashLinks` uses only the endpoint that served the old round.

**Fix.** If the endpoint lacks or refuses a header, both SDKs continue the links at the others, in random order. After `pruned` they take the rest of the page from the refusal's `next_round` on, and keep its parent as an anchor for the next endpoint.

**Cost.** A hung endpoint can use up the attempt of a lagging one. A header that no endpoint has still makes the earlier rounds unavailable, because nothing authenticates them (KE18). A subscription then retries, as it does for any round that no endpoint has.
