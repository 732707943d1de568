# CL124: A canceled TypeScript read made the next one return a superseded round

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** "a canceled read does not cancel the poll ..." (`sdk/typescript/test/lagging-endpoint.test.ts`)

**Symptom.** After one caller's timeout, the next latest read returned a lagging endpoint's round, 10 s after its successor was published.

**Cause.** The poll for the overdue round ran under the caller's signal, and a canceled poll blocked the next one for 3 s.

**Fix.** A read's polls are independent of its signal, as in Go. A poll that ends with its subscription blocks no other.

**Cost.** A poll can outlive a canceled read by one request timeout.
