# Review of the rules for gaps, late observations and dispersion

A model that wrote none of them tested b9c76ec4 (SO605), 57c4724a (SC1), b10fe86e (yielding readers) and 61e1f02d (SO281), and read c1b3f882 (SO607) and 82c81aec (prepared samples).
None should be reverted.

## Runs

Each run had four real validators and mock vendors on loopback. The delays come from [a proxy](scripts/delayed-vendors.py). A fall is 50 bps a second.

| Case | Runs | Result |
|---|--:|---|
| Three streams with round trips of 300 ms; of 600 ms | 1; 1 | 11 of 11 rounds are firm in each |
| Three polled vendors with round trips of 300 ms, at a period of 1 s | 1 | 21 of 21 are firm |
| The same with 540 ms, at a period of 2 s | 1 | 11 of 11 are firm |
| **Only OKX and Binance, with round trips of 300, 600 and 900 ms** | 3 each | **No firm price in 0, 1 and 2 runs:** [SC932](bugs/SC932-distant-stream-is-late.md) |
| A fall, and no delay | 1 | 11 of 11 are firm and right |
| A fall in a reconnection of 0.2 s; no fall ([script](scripts/short-gap.py)) | 1; 1 | No result in 3 rounds; 3 of 3 are firm |
| Requests stall for 3 s before a fall, also with `min_interval = "1s"`; they stall across the sample | 2; 1 | The bounds contain the market; they miss by 35 bps |
| One of three vendors is 3% off in 10 pairs, which two or three vendors list | 2 | The other pair is firm in 10 of 10 rounds |
| Slow polls, and stalled streams, at the start of a fall ([script](scripts/late-observations.py)) | 2 | The bounds contain the market |
| **All streams stall for about 1.2 s before a sample, as a fall begins** | 4 | **A firm price whose bounds miss by 56 to 57 bps** in 2 runs, in which the stall just followed an answered ping. The others have right bounds. It is a remainder of [SC1](bugs/SC1-old-polls-in-a-fall.md), which the manual did not list |
| All streams are 1.3 s late from their start, in a fall | 1 | 9 of 9 firm prices miss by 64 to 66 bps. The guarantees [exclude that case](../docs/guarantees.md#wrong-prices), although the pongs show the delay |
| **One of two streams has timestamps 2 s ahead for 0.3 s** | 2 | **No later firm price:** [SC930](bugs/SC930-future-timestamp-makes-a-stream-late.md) |
| **Two of three vendors are wrong in 8 different pairs each** | 2 | **No firm price in any of 100 pairs:** [SO931](bugs/SO931-two-wrong-vendors-look-dispersed.md) |

In virtual time, 80 new seeds of the dispersed crash with three shared vendors gave no wrong firm price. Bounds missed by up to 63 bps, with 3 wrongful liquidations,
so [SO281](bugs/SO281-same-dispersed-vendors.md) is only partly fixed.

## Changed tests

These were reviewed by reading.

| Test | Verdict |
|---|---|
| `TestBoundsOfLateObservationsContainAFallingMarket`, `TestSlowSourceIsPolledEarlyEnough`, `TestRestartDoesNotHideALagBesideASlowClock`, `TestEvidenceOfKuCoinIncludesTheAgeOfItsSnapshot` | Justified. They required a firm price from the input of SC1. `RequireLateBounds` pins the estimate, forbids a firm price, and allows 25 bps beyond the width that the age explains |
| `TestSlowVendorIsNotFrozen`, `TestRetransmissionsFreezeNoStream` | Justified. They still exclude a freeze, by the estimate and by the evidence age or the list of unpriced pairs. In a long stall, only the first pair's bounds are checked |
| `TestEachPresetPricesItsSimulatedVendor` | Justified. Only the polled Gate and KuCoin have wider tolerances, and their estimates must still be within 50 bps |
| `TestImmediateReconnectionLeavesAQuietPairPriced` | Justified, and narrower: it needs a ticker. `TestBulkTickerDecidesWhetherAShortGapHidesAMove` covers the real request and its refusals |
| `checkWindow` | Justified by the new rule. Only `nullify`, which names no block, is exempt from the parent. It must still be inside the window, and synced |
| `TestLaterSlotKeepsItsLogAndVotesOnlyOnAPublishedParent` | As strict for the new rule. It refuses `notarize` before the parent, and any block but that of the draft after it. It does not try `finalize`, which `checkWindow` covers |
| `TestKnownRoundAfterAnAttackedHandoverIsLate` | Stricter. It keeps its six seeds and both limits, and adds four seeds |
| `TestFailedWriteLeavesTheRoundInvisible` | As strict. The bytes now reach the file before the error, which is the harder case. A failure to open the file is no longer covered there |
| `TestOpenSyncsTheDirectoryOfEveryFile` | Stricter. No sync of a background task can satisfy it |
| `fixture.reopen` | Justified. It no longer calls `Open`, so its users do not cover the start of the tasks, or their first passes side by side |
| `TestHungUpstreamIsNotAskedForEveryBatchOfTranscripts` | Justified. It counts every request that goes to the hung upstream first. It no longer bounds the hedges, which delay nothing |

## Leads that were not followed

- A stream's round trip bounds its delay, so a stream that is late from its start could count as late.
- A vendor whose clock steps back should have the effect of SC930, and so should polled sources.
- The gap check at Gate, HTX and KuCoin, planned replacements of connections, and several connections of one stream.
- The lab, the presets on real processes, and the yielding readers under load.
