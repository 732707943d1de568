# SO238: each handshake of a dead stream confirms its halt

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHandshakeConfirmsNoHalt` (`internal/feed`)

The rest of SO146. A new connection reported its opening as a heartbeat, so the halt never ended while the server accepted handshakes and sent nothing. The opening is now a separate event. Only a heartbeat or a reported halt confirms the halts of a stream.

**Failed attempt.** The separate event alone passed a test with an injected halt, and failed on real validators: each new connection also reported the halt that it had inherited. It now waits for the status from the vendor.
