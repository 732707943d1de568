# CL130: A refresh at a pruned endpoint hid a fork from reads of history

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestRefreshAtAPrunedEndpointHidesNoFork` (`client`); "a refresh at a pruned endpoint hides no fork ..." (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** Both SDKs delivered about 25 rounds of the other branch before the alarm, since the fix of CL120. `GetPriceAt` raised no alarm, also at 4f00945.

**Cause.** The refresh advanced the checkpoint at a gateway that had pruned the old one. The gateway with the history was compared only with the new one.

**Fix.** A read of history and a subscription's first round need the endpoint's answer for each unconfirmed postponed check, unless it is behind. The tester's script passes.

**Cost.** One request per such check and endpoint. An endpoint that refuses it is unavailable for history. `TestPostponedBranchCheckOutlivesTheKeptHeaders` required the other branch's history in that case. It now verifies its headers as latest rounds, and requires the refusal.
