# OP232: the buffered votes of a lost host halted the chain after an override

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead. It was shown only in virtual time.
- **Test:** `TestBufferedCertificateOfAnOpenConnectionDoesNotHaltAnOverride` (`internal/protocol/replica`)

**How it showed.** As [OP202](OP202-buffered-votes-halt-an-override.md), but the certificate came over a connection that stayed open, as that of a lost host does.
The tester's script `host_loss_keeps_buffered_votes` passes with and without the fix.

**Cause.** A sync dropped only the buffers of closed connections.

**Fix.** It drops every buffer if the round in progress is overdue on the monotonic clock. An override waits that long for a silent member.
A certificate that is read only after the sync is [OP233](OP233-replayed-certificate-of-a-dropped-branch.md).

**Cost.** After an overdue round and a sync, a member may need a state request for its peers' early messages. That was not measured.
