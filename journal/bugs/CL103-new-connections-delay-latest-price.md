# CL103: reads of history on new connections delay a validator's latest price

- **State:** partly fixed. Beyond 240 concurrent readers without keep-alive, each further one delays the latest price on a new connection by 1 ms.
- **Found by:** an independent tester (a model)
- **Test:** `TestReadsOnNewConnectionsDelayNoOtherRequestWhileSlotsAreFree`, `TestConnectionsWithoutARequestArePaced`; expected failure: `TestKnownReadsBeyondTheConnectionLimitDelayOtherRequests` (`internal/api/httpserver`)

**Symptom.** Beside 200 readers without keep-alive, as behind a default nginx, the latest price took a median of 129 to 202 ms. With persistent connections it took 19 ms (SE70).

**Cause.** The queue formed at the limit on new connections, before any request could be classified.

**What failed.** Accepting at twice the request limit moves that queue into the 256 connection slots. With 300 readers, the test then had 321 refusals, which a latest price can get too.

**Fix.** While over a sixteenth of the slots is free, an accept takes no token, because the connection's request takes one. A connection that ends without a request is charged then. The last slots still fill at the rate of requests, so nobody is refused.
In virtual time, the delay beside 200 readers is now under 5 ms, and beside 300 it is under 70 ms instead of 298.

**What remains.** A request can be classified only after its accept, so readers beyond the slots wait in the kernel's queue, in front of every new connection. Slots of their own, with open files reserved for them,
would only move that number. An operator can do the same with `api.max_connections`.
