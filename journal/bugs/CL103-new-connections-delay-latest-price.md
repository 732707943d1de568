# CL103: Reads of history on new connections delay a validator's latest price

- **State:** open. At a validator's request limit, each history reader without keep-alive, as behind a default nginx, delays the latest price on a new connection by 1 ms.
- **Found by:** an independent tester (a model)
- **Test:** expected failure: `TestKnownReadsOnNewConnectionsDelayOtherRequests` (`internal/api/httpserver`)

**Symptom.** Beside 200 such readers, the latest price took a median of 129 to 202 ms. With persistent connections it took 19 ms (SE70).

**Cause.** The queue forms at the limit on new connections, before any request can be classified.

**What failed.** Accepting at twice the request limit moves that queue into the 256 connection slots. With 300 readers, the test then had 321 refusals, which a latest price can get too. That is worse than the delay.

**What a fix needs.** A request can be classified only after its connection is accepted. So waiting reads of history would need slots of their own beyond `max_connections`, with open files reserved for them.
That moves the limit from 256 readers to the number of those slots, and was not built. The priority that fixed SE70 applies only after the accept.
