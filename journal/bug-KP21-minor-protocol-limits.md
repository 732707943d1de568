# KP21: minor and untraced protocol limits

- **State:** open. The first round after an outage can be sampled over a period after its timestamp, and a round waits 15 s for sealed members that were wiped; smaller items are untraced.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestKnownRoundAfterAnOutageIsSampledLate`, `TestKnownPriceHeightWaitsForWipedMembers` (`internal/faulttest/sim`)

**Symptom.** In the simulator, a round is sampled 12 s late after a pause of 12 s at a period of 3 s, and a round with wiped members takes 15.8 s. The other items were not run: progress during a rolling upgrade, duplicate sync responses on a slow link, a commit delayed by a large response, repeated builds of false block descriptions, missing votes under slow entries, undercharged sync responses, and the scheduler on machines.

**Cause.** A round that began before an outage keeps its timestamp. A status does not distinguish a wiped member from a restarting one, whose reveal would still arrive.

**Attempts.** See [resuming.md](resuming.md) and [review-pacing.md](review-pacing.md). By the triage's reading, no item loses data or gives a wrong price. There was no time for an attempt in the last round.
