# CO6: concurrent handshakes bypass the limit per address

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestConcurrentHandshakesAreAllCharged` (`internal/p2p`)

**Symptom.** In `core/handshake_rate_limit_is_bypassed`, one address completed about 50,000 handshakes in 20 s, against a limit of 1,112.

**Cause.** A handshake tested for a token at its start, and took it at its end only if one was left. One token thus admitted every open handshake.

**Fix.** The bucket can go into debt, so every handshake is paid for. The charge stays at the end, because only then is it known whether a member's key or the address pays.

**Cost.** The open handshakes can exceed the burst once, by at most 128 plus the size of the mesh.
