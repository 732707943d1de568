# Review of the sample's wait, and of the fixes of late observations, dispersion and spikes

An independent tester (a model) read the changes of `internal/feed` from c5555e60 to 809d7f21, and compared both builds on four real validators.
The host lost up to half of its CPU time, so single rounds are noisy. The changes of `internal/node` concern the standby, and were read but not run.

## Finds

All three were regressions of d8612357, and [one script](scripts/vendor-latencies.py) shows them. No run gave a wrong price or bound.

| Bug | At c5555e60 | At d8612357 | At 809d7f21 |
|---|---|---|---|
| [SO1160](bugs/SO1161-sample-waits-for-timely-polls.md): two of four polled vendors hang | The round is firm | Only bounds, in 2 of 2 runs | Firm |
| [SO1161](bugs/SO1161-sample-waits-for-timely-polls.md): one member's polls take 450 ms | It is omitted from 0 of 21 rounds | 9 of 21 | 0 of 21 |
| [SO1162](bugs/SO1162-distant-quiet-streams-at-short-periods.md): quiet streams of 450 ms at a period of 500 ms | 59 of 71 and 61 of 61 rounds are firm | 37 of 71 | 45 of 61 |

809d7f21 also narrows a promise. A hung source used to delay no sample. It can now delay an announced sample by 150 ms if fewer than two sources are timely, and any other sample by 600 ms.

## What passed at 809d7f21

| Run | Result |
|---|---|
| 2,000 polled pairs and 1,000 streamed pairs at 2 s, with a pause of one validator and then of two | The same shares of firm prices as at c5555e60, except 78% instead of 89% in the first polled round after the outage. Bounds missed by at most 30 bps in both builds |
| The same faults with 40 pairs at 1 s, polled and streamed, under the race detector | No race |
| SC1: a stall of 1.2 s, and polls of 540 ms in a fall | No missed bound |
| SC930 and SC932, with their scripts | 15 of 15 and 11 of 11 rounds are firm |
| SO931, with its script, after 194 s | All 100 pairs are firm |
| Three polled vendors of 20 to 580 ms, at periods of 250 ms to 30 s, in virtual time | From 1 s on, 96 to 100 of 100 rounds are firm. Below that, `min_interval = "1s"` leaves 0 to 100, which [the guide](../docs/guides/sources.md#keys-of-a-source) explains |

## Changed tests

| Test | Verdict |
|---|---|
| The former expected failures of SC1, SC930, SC932, SO607 and KE21 | Stricter |
| The former expected failure of SO931 | Stricter after 3 minutes. Its original sample, after one minute, is still without a firm price, and the test now requires that result at 3 minutes instead of marking it as a failure |
| The former expected failure of SO707 | Stricter for its input. `TestKnownProbeWithItsOwnSymbolsExceedsMinIntervalAtAShortPeriod` has no bound on the excess, which its predecessor had |
| `TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced` | **Less strict.** Two limits on abstentions rose (678 to 693, 775 to 831), as did two shares. Its model now excuses the abstentions that the fix of SO607 causes. That follows from the equal inputs, but the limit of 5 holds only with that change |
| `TestBackupPollReplacesAFailedFinalPoll`, `TestOlderCacheDoesNotReplaceANewerQuote`, `TestCachedAggregatorIsPricedWithinItsAge`, `TestMinIntervalExtendsNoAgeLimit` | **Less strict** on availability: they require bounds where they required a firm price. That is the input of SC1. The last one is stricter beyond 30 s |
| `TestReplayOfTheDepegRecording` (d3fafad1) | **Less strict.** The limit on the unsafe share rose from 8% to 8.1%, and a floor fell from 92% to 91.7%. The commit attributes that to the fix of SO607, which this review did not measure |
| `RequireLateBounds` | **Less strict** by up to 7% for ages over 3.3 s. One older caller has such an age (8 s, in `gap_test.go`) |
| Five tests of dispersed venues | **Less strict** on the width (315 bps instead of 205 or 250, and 210 instead of 205). They still require the true price |
| `TestAnnouncedSampleWaitsOnlyIfMostPollsAreDelayed`, which d8612357 added | 809d7f21 requires a firm price after a delay of 300 ms instead of 400 ms, and is stricter on the wait |
| `TestCodecRestoresEveryField`, and the added calls of `t.Parallel` | As strict. The codec omits two new fields by design |

Each weaker test records a cost of a fix.

## Leads that were not run

- `countSources` counts sources, whichever pairs they list. Beside a majority of timely streams, an early sample does not refresh the polled currency vendors, so their pairs would have only bounds in that round.
- Once a sample waits, it waits for every source that may answer, so one hung poll can extend that wait to its limit.
- With `min_interval` equal to the period, each poll starts slightly later than the last, so a validator should skip one and lose a round's firm prices every few hundred rounds.
- On a source with several connections, a change on one counts as a sign of life for a stalled one until its ping is overdue.
- The fixes of SO281, SO607 and SO707 were read, but not run on the real programs. Memory leaks and periods over 5 s were not tested there either.
