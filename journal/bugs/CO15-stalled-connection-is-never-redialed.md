# CO15: a connection that a proxy stops forwarding is never redialed

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestConnectionWithAnUnansweredPingIsClosed` (`internal/p2p`)

**Symptom.** In `core/stalled_connection_is_never_redialed`, the chain stayed halted although a new connection would have worked at once.

**Cause.** An unanswered ping was only reported. The write timeout starts when the socket's buffers are full, and a halted chain sends a few bytes a second.

**Fix.** A connection is closed once its ping has been unanswered for 20 s, not counting a pause of this process. It counts as a `write_timeout`.

**Cost.** Such a stall still lasts up to a period and 25 s. A member that is paused for that long reconnects afterwards.
