# SC1: old polls gave firm prices in a falling market

- **State:** partly fixed. A sample that falls back to an earlier poll of a fast source, or follows a stall of up to 1.4 s, still misses the start of a fall.
- **Found by:** a full-size run, and then an independent tester (a model)
- **Test:** `TestBoundsOfLateObservationsContainAFallingMarket`, `TestBoundsOfSlowPollsContainTheStartOfAFall`, `TestBoundsOfABusyHostContainTheStartOfAFall`, and the expected failures `TestKnownEarlySampleMissesTheStartOfAFall` and `TestKnownShortStallMissesTheStartOfAFall` (`internal/feed`)

With responses that took 1.5 s in a fall of 50 bps a second, 52 of 62 firm prices were wrong, by up to 145 bps.

A quote widened only by other books, which were as old. It now continues the common drift for its age (rule 4). A stream has the age that its timestamps or heartbeats show.

[The sound price rules](../sound-price-rules.md) have the costs of that rule.

## The start of a fall

No poll shows a fall that began after its start, so a calm market is the same input, and only bounds are right in both.
A late observation now covers 50 bps a second in both directions. No speed is an upper limit, so that figure only sets the width; such an observation is never firm at the default tolerance.

A stalled stream had counted only the time by which its ping was overdue, which is up to a second less than its age. It now counts the whole time since its last heartbeat or timestamp.

One validator with five polled vendors in virtual time, at a period of 5 s, in a fall of 15% in 30 s (`TestRuleCostsOfSlowPolls` of [the measurement](../variants/rule-costs.patch), seeds 997001 to 997020, 4,800 reports):

| Latency | Wrong firm prices before | After | Firm in a calm market before | After |
|---|--:|--:|--:|--:|
| 400 ms | 1 (50 bps) | 0 | 100% | 100% |
| 550 ms | Not run | 0 | Not run | 100% |
| 600 ms | Not run | 1 (50 bps) | Not run | 100% |
| 700 ms | Not run | 0 | Not run | 0% |
| 1.5 s | 568 (up to 154 bps) | 0 | 100% | 0% |

On four real validators ([script](../scripts/late-observations.py)), 100 was firm for 99.0 with slow polls, and for 99.2 with stalled streams. Both results now have bounds around the market, and the controls are firm.

| Tried | Result |
|---|---|
| A limit of 1 s | 70 wrong prices at a latency of 550 ms, because a vendor's book is itself behind the market |
| The old lead of 200 ms and 1.5 latencies | No firm price from 420 ms on. In the first reproduction (1.5 s), 62% of the results were within 5% instead of 94%. The margin now shrinks to 200 ms where it would make a response late, which gives 92% |
| No widening against the observed drift | Not built. It would restore that share, but a rebound after the last poll would then miss the upper bound |
| Late by age alone | Not built. Every round that starts early or falls back to its backup poll would lose all firm prices, which the lab's scenarios forbid |

A slow request had also lowered a source's least delay, so that its later responses looked late for about an hour. `TestOneSlowRequestMakesNoLaterResponseLate` covers that.

**What stays open.** A round that starts early uses a standby poll, which is up to 9 s old at a period of 30 s, and a failed final poll leaves one of 1.2 s. The fix to try is that the sample waits for a new poll, as it does after a pause.
A stream can stall for up to 1.4 s unnoticed, which a ping just before each sample would shorten.

**Changed tests.** Each of these required a firm price from this bug's input. For those inputs only, it now requires the same estimate, and bounds no wider than the age explains (`RequireLateBounds`):
`TestBoundsOfLateObservationsContainAFallingMarket`, `TestSlowVendorIsNotFrozen` (from 900 ms), `TestSlowSourceIsPolledEarlyEnough` (2.3 s), `TestRetransmissionsFreezeNoStream` (during a stall of 1.6 s),
`TestRestartDoesNotHideALagBesideASlowClock` (before the restart), `TestEvidenceOfKuCoinIncludesTheAgeOfItsSnapshot`, and `TestEachPresetPricesItsSimulatedVendor` (Gate and KuCoin).
