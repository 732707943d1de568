# KP6: withheld reveals fail more than two honest leaders

- **State:** open. With thousands of pairs and very unequal weights, faulty members can delay a round by several views, with no proven bound.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestKnownWithheldRevealsFailHonestLeaders` (`internal/faulttest/sim`, with `-long`)

**Symptom.** In the simulator, with 120 members and 4,000 pairs, each of seeds 6 to 8 fails 3 honest leaders; the limit is 2.

**Cause.** The quorum needs light voters, which have the least share of each uplink. Reveals that one member holds reach them after the view's timeout.

**Attempts.** Five earlier changes (334494e, de2a410, 9e760c0, b8e8059, a013d65) did not end it; see [review-uplink.md](review-uplink.md). With doubled timeouts 1 of 14 seeds still failed, and with six times the transfer allowance one missed the deadline. There was no time for a further attempt in the last round.
