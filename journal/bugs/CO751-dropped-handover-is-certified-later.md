# CO751: a handover that was dropped, and certified after a second rollback, proves served rounds `skipped`

- **State:** partly fixed
- **Found by:** an independent tester (a model), on real processes, in a review of [CO603b](CO603b-served-rounds-become-skipped.md)
- **Test:** `TestRoundsAfterAnEndorsedHandoverAreUnknown`, and the expected failure `TestKnownLateCertificateOfADroppedHandoverSkipsServedRounds` (`internal/protocol/replica`)

**How it showed.** All members lost power after their votes for a handover H, while the new members were cut off. They started from backups, restarted on the parent of H, and served rounds 5 to 7.
They then returned to their original disks. With two logged votes, they restarted on H and endorsed it, and the new committee proved rounds 5 to 7 skipped.
With four, the resent votes certified H without any restart, and round 7 also got a second value.

**Cause.** CO603b's argument was that a certified handover has no rival, so that no round of the former committee can follow it. That was wrong: after a rollback, a later incarnation can have dropped H before its certificate forms.

**Fix.** An endorsed handover fences the next committee like an uncertified one. The tester's script now gets `unknown`. It costs one restart after each endorsed handover.
An endorsement does not name the former committee's restart, so the next committee restarts in the round that is due. If its clocks are behind by more than the time since the last served round, that number can be too low.

**What stays open.** The resent votes give an ordinary certificate, as they did in 0.3.0. No node of that run knows of the restart in between, because every disk that held it was replaced.

| Option, not built | Result |
|---|---|
| Resend the votes for a handover only after the discovery | It helps only if a witness of the rounds in between is reachable |
| The next committee restarts whenever its first round would follow a gap | No served round is then skipped or signed twice, because the dropped branch took at least one period. Each late handover turns `skipped` rounds into `unknown` ones, and costs a restart, which is common at short periods |

The second is the one to try. It changes each late handover, so it needs its own measurements.
