# SC1: old polls gave firm prices in a falling market

- **State:** fixed
- **Found by:** a full-size run, and then an independent tester (a model)
- **Test:** `TestBoundsOfSlowPollsContainTheStartOfAFall`, `TestBoundsOfABusyHostContainTheStartOfAFall`, `TestEarlySampleContainsTheStartOfAFall`, `TestBoundsOfAShortStallContainTheStartOfAFall` (`internal/feed`)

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
| Late by age alone | Not built at first. Every round that starts early or falls back to its backup poll would lose all firm prices, which the lab's scenarios forbid |

A slow request had also lowered a source's least delay, so that its later responses looked late for about an hour. `TestOneSlowRequestMakesNoLaterResponseLate` covers that.

**Changed tests.** Each of these required a firm price from this bug's input. For those inputs only, it now requires the same estimate, and bounds no wider than the age explains (`RequireLateBounds`):
`TestBoundsOfLateObservationsContainAFallingMarket`, `TestSlowVendorIsNotFrozen` (from 900 ms), `TestSlowSourceIsPolledEarlyEnough` (2.3 s), `TestRetransmissionsFreezeNoStream` (during a stall of 1.6 s),
`TestRestartDoesNotHideALagBesideASlowClock` (before the restart), `TestEvidenceOfKuCoinIncludesTheAgeOfItsSnapshot`, and `TestEachPresetPricesItsSimulatedVendor` (Gate and KuCoin).

## Earlier polls and short stalls

A round that started early used a standby poll of up to 9 s, and a failed final poll left one of 1.2 s. A stream could stall for 1.4 s unnoticed. An observation is now late by its age alone.
A stream without a heartbeat in 800 ms has the age of its last change. These parts keep healthy rounds firm:

| Part | Without it |
|---|---|
| A sample at an unannounced time requests new polls and pings, and waits for up to 600 ms or 2/5 of the period | No early round has a firm price |
| An announced sample waits for up to 150 ms, if most sources are late and fewer than two are timely. The first version caused [SO1160 and SO1161](SO1161-sample-waits-for-timely-polls.md) | With 5% of one vendor's responses 300 ms late, 3.7% of the reports were not firm. A wait for any one vendor would delay most rounds of 120 members |
| One of a stream's pings is sent 600 ms before the announced time | A stream without recent changes is late in some rounds |
| A source whose `min_interval` is the period skips a poll that would end after the sample | That phase lasts, and every round is late |

A first limit of 400 ms or a fifth of the period was too short for polls of 400 ms, and of 300 ms at a period of 1 s.
On four real validators, stalls of 0.9 and 1.2 s before a sample gave no missed bound in 3 runs. Polls with a round trip of 300 ms at a period of 1 s gave 21 firm rounds of 21, and 10 with 44 validators on four cores.

**Costs.** The wait blocks the protocol's loop. A backup poll supports only bounds, so with two vendors, one delayed final poll costs that round's firm price. The same holds for the old responses of a source whose `min_interval` exceeds the period, unless its `max_age` accepts them.
Binance has no timestamps, so a backlog of its stream shows only once a ping is overdue. That is the error of one vendor.

**Changed tests.** `TestBackupPollReplacesAFailedFinalPoll`, `TestOlderCacheDoesNotReplaceANewerQuote`, `TestMinIntervalExtendsNoAgeLimit` and `TestCachedAggregatorIsPricedWithinItsAge` required a firm price from polls of 1.2 to 30 s.
For those samples, they now use `RequireLateBounds`, which allows 7% for the rounding of wide bounds.
