# RV2, RV8: a history request outlived its connection

- **State:** fixed
- **Found by:** a design review (a model), from `TestUpgradeContinuesALongFormat1Chain`, which failed in 1 of 6 loaded runs
- **Test:** `TestRequestsEndWithTheirConnection`, `TestLateResponseDoesNotAnswerTheNextRequest` (`internal/historysync`)

**Symptom.** After simultaneous dials, a backfill waited 5 s for a request on the replaced connection, and 5 s more for each later request through the obsolete source. After a timeout, the late response answered the next request, and the right one was dropped.

**Cause.** `PeerSource` knew neither the end of its connection nor which request a response answered.

**Fix.** A source fails at once when its connection has ended. Each request has a random ID, which its response repeats. A counter would repeat across connections and processes.

**Cost.** Up to 11 bytes in each request and response, as part of peer protocol 4.
