# KP11: Leaked keys of a recently retired quorum raise the fork alarm

- **State:** narrowed, and otherwise open. Keys that an SDK's checkpoint shows as retired raise no alarm. Leaked keys can still stop a client with an older checkpoint, or a node, for 14 days.
- **Found by:** an earlier review (a model)
- **Test:** `TestRecentlyRetiredKeysRaiseNoAlarm`, `TestTwoSuccessorsOfOneCommitteeRaiseTheAlarm` (`client`); expected failure: `TestKnownRetiredKeysStopAClientWithAnOlderCheckpoint` (`client`)

**Symptom.** Within 14 days of their retirement, a quorum's keys certify a second branch. A client or gateway that sees it stops. KE18 covers their forged history.

**Cause.** A certificate does not show when it was signed.

**Why no fix exists.** Take two executions. In one, the committee forks during its term, and the client sees the second branch only after the handover. In the other, its keys leak and sign the same branch later. Signatures are deterministic, so the client receives the same bytes at the same times. Ignoring them misses the real fork (CL9), and accepting them stops the client in both. A halt is the lesser failure. I checked this argument of the triage independently.

A second review (a model) confirmed it. No timestamp helps, because the same keys sign it, and no endpoint's word does, because after a real fork each branch has honest nodes. Only keys that cannot sign after their term would, which is another signature scheme.

The hash links of KE18 do not help either. They show which branch the client's current committee extends, which is the same in both executions.

**Bound.** Keys that retired over 14 days ago raise no alarm, and no retired keys certify a current price for a client that has seen the handover.

## Nodes

Nodes keep the alarm for keys that retired under 14 days ago. Ignoring them was considered, and would turn this halt into a wrong price.

Let a gateway follow committee A's handover to B in real time, and later be shown A's handover to X. In one run, B is genuine and A's leaked keys have forged X. In the other, the gateway was cut off from
its honest upstreams, A's leaked keys fed it B on schedule, and X is genuine. It receives the same bytes at the same times. In the second run it serves forged prices beside an honest upstream, so it must stop in both
(`TestSecondHandoverOfARetiredCommitteeStopsLatestValuesOnEitherBranch`, `internal/gateway`).

The indistinguishable run is a forged one, not a healthy one. So this needs the assumption that a quorum of each committee keeps its keys secret for 14 days after its term. [A model-made review](../review-history-proofs.md#assumptions) confirmed the argument, and for that reason keeps the bug open.

## SDKs, with history proofs

The two executions still have the same bytes, so the SDKs only chose the other outcome. A branch of keys that the checkpoint shows as retired is refused without an alarm.
The client keeps the branch that its current committee extends, and returns nothing of the other. It misses a real fork of a retired committee, which the nodes still report.
