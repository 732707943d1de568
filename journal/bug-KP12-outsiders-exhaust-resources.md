# KP12: outsiders can take a non-member's connections, and any peer can fill an uplink

- **State:** open. Outsiders with 256 addresses can keep a non-member from connecting to a node, and requests for stored rounds can use most of an idle uplink.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestKnownOutsidersExhaustConnectionSlots` (`internal/p2p`), `TestKnownHistoryRequestsSaturateAnUplink` (`internal/faulttest/sim`)

**Symptom.** With 256 slots held from different addresses, the slot pool refuses another address. In the simulator, one non-member draws 84.2 of 100 Mbit/s by requesting ascending rounds. Repeating one request drew only about 8 Mbit/s.

**Cause.** All non-members share one pool of 256 slots, which keeps established connections. Sync responses are paced to the link's rate.

**Attempts.** b9e734f, 5ed1b53 and 5f3ea56 did not end it; see [review-uplink.md](review-uplink.md). Reserved slots for configured peers and a limit of 8 MiB/s for outsiders were proposed, and not built. There was no time for a further attempt in the last round.
