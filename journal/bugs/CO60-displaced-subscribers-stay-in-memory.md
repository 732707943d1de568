# CO60: displaced API subscribers escaped the limits

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDisplacedSubscriberEndsAtOnce` (`internal/api`), `TestDisplacedConnectionsAreBoundedUntilTheyEnd` (`internal/api/httpserver`)

**How it showed.** One client with two addresses opened and closed streams. A validator with a limit of 64 subscribers ran over 5,000 stream handlers, and grew from 39 to 240 MiB.

**Cause.** The fix of [KE20](KE20-resource-exhaustion-and-hidden-rounds.md) freed a displaced connection's slots at once, and only closed its socket.
After one pipelined byte, `net/http` no longer watches the socket, so the handler waited for the next round or heartbeat.

**Fix.** A reset also cancels the connection's context. A connection that pauses for the CPU duty cycle heeds no context, so the same excess remained there:
new connections are now refused while 32 displaced ones have not ended.

**Check.** The tester's script now peaks at 65 subscribers and 39 MiB on a validator, and at 16,004 of 16,000 on a gateway.

**Cost.** While the API's CPU share is exhausted, a new address can get status 503 instead of a slot.
