# CO221: empty connections from one /24 kept restarted members from connecting

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestConnectionsOfOneNetworkEvictNoHandshakeOfAnother`, `TestStalledHandshakesRefuseNoNewAddressOfTheirNetwork` (`internal/p2p`)

**Symptom.** 250 addresses opened 4,000 connections a second to each validator. At a round trip of 300 ms, two restarted members of four completed no handshake, and the chain halted.

**Cause.** The fix of KP12 shared the outsiders' slots among prefixes, but not those of handshakes. Each connection evicted an arbitrary other address.

**Fix.** Both pools now evict from the prefix with the most addresses. The tester's script then skipped no round.

**Failed attempt.** The pool's option alone gives a tie to the holder, so stalled handshakes refused every new address of their own network.

**Cost.** In a full pool, each accepted connection groups the held addresses by prefix. A flood from the member's own network, or from as many networks as there are slots, remains part of [KP12](KP12-outsiders-exhaust-resources.md).
