# KP13: faulty members can saturate an honest member's link

- **State:** no fix possible in the node. Faulty members that flood an honest member's downlink can delay it and keep its report from counting.
- **Found by:** the adversary search, run by a model
- **Test:** `TestKnownDownlinkFloodExcludesAMember` (`internal/protocol/scenarios/load`)

**Symptom.** In the simulator, which has no TCP flow control, 39 of 120 members each send one member 480 KiB/s of relay requests, and its report is not counted. The same flood of bulk messages did not exclude it.

**Cause.** Read limits apply per peer, and after the bytes have crossed the link.

**Attempts.** 55b570d added `--no-floods` to the simulator, and e6edf0c made free links an assumption. A flood outlasts any timeout.

**Why no fix is possible.** A packet uses the link before the node can refuse it. A lower read limit or a closed connection slows only a sender that obeys TCP, and a faulty host need not: it can send at its own line rate without any connection.
To the others, the flooded member is then the same as a crashed one, for which the deadline forbids waiting. Only filtering upstream of the link helps.
Lower limits would not even stop senders that obey TCP: 117 of 120 members can be faulty, so each would get 107 KB/s of 100 Mbit/s and no burst, while one proposal has up to 128 KiB.
The pair grace of [KP7](KP7-minority-of-pairs-unpriced.md) waits up to 3 s if a price needs that member.
