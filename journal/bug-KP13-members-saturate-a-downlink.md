# KP13: faulty members can saturate an honest member's link

- **State:** open. Faulty members that flood an honest member's downlink can delay it and keep its report from counting.
- **Found by:** the adversary search, run by a model
- **Test:** `TestKnownDownlinkFloodExcludesAMember` (`internal/faulttest/sim`)

**Symptom.** In the simulator, which has no TCP flow control, 39 of 120 members each send one member 480 KiB/s of relay requests, and its report is not counted. The same flood of bulk messages did not exclude it.

**Cause.** Read limits apply per peer, and after the bytes have crossed the link.

**Attempts.** No fix was attempted: 55b570d added `--no-floods` to the simulator, and e6edf0c made free links an assumption. A flood outlasts any timeout. There was no time for an attempt in the last round.
