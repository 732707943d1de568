# Detecting frozen quotes

## Problem

A frozen vendor answers with HTTP 200, often with fresh timestamps or none. If frozen honest members keep
reporting, they and a colluding third hold the median at an old price. The target is no use of a quote that has
been frozen for longer than `max_unchanged`, which is under one period, at periods from 1 s to 30 s, with about
8 ms of CPU per round for all polling. A poll costs about 1 ms with cold caches, so three sources get at most
three polls each.

## Rules tried

`go test ./internal/feed -run Detection -v` drives the real feed on a simulated clock, with one source and
`max_unchanged` at 0.8 periods. Each row is that code with the rule patched in.

- *Detection* is the longest time, in periods, from a freeze to a sample that still used the quote, over 100 phases.
- *Late* is the share of false abstentions when 5% of the responses take 300 ms.
- *Thin* is that share when a pair has 5 trades per period (Poisson). With 30 trades it is at most 0.23% in every row.

| Rule | Detection, 1 s / 30 s | Late, 1 s / 30 s | Thin, 1 s / 30 s |
|---|---|---|---|
| 1. Timestamps only | never | 0 / 0 | 0 / 0 |
| 2. A change is dated at the poll that saw it; one poll per round | 1.19 / 1.00 | 3.5% / 3.5% | 0.7% / 0.7% |
| 3. As 2, with up to three polls | 1.19 / 1.00 | 0 / 0 | 0.7% / 0.7% |
| 4. A change is dated at the poll before; up to three polls | 0.39 / 0.71 | 33.8% / 0 | 36.8% / 2.6% |
| 5. As 4, and a value that no poll has repeated gets twice the time; one poll | 1.19 / 1.00 | 3.6% / 3.5% | 0.7% / 0.7% |
| 6. As 5, with a reference poll just inside `max_unchanged` | 0.39 / 0.71 | 0.3% / 3.4% | 36.8% / 2.6% |
| **7. As 6, with a backup poll 1 s before the final one** | **0.39 / 0.71** | **0.3% / 0** | **36.1% / 2.6%** |

Rules 2 and 3 are the obvious ones and miss the target however the polls are placed: the frozen value differs from
the one polled before the freeze, so it counts as a change made *now*. They also trust a vendor that returns from an
outage with an old value (`TestFrozenQuoteIsNotRevivedByAnInterruption` fails). The previous poll is the only sound
lower bound on a change's time. With it, a restart needs no special case: the first response is dated at time zero.

Rule 4 is exact but brittle at 1 s, where polls keep out of the 600 ms after a sample and only 400 ms remain. Rule 7
gives up the exact bound only when a poll is late, and then by at most a factor of two.

The price of detection within a period is the *thin* column: a pair that did not trade in the window cannot be told
from a frozen one. That is per source; a member abstains only if all its sources are quiet. Real pairs that trade
rarely need a longer `max_unchanged`.

## Other decisions

- **Timestamps are compared only with each other**, so skew and units do not matter. Comparing with the previous
  timestamp accepts two frozen replicas behind a load balancer; comparing with the highest lets one far-future value
  disable a quote forever. The rule is the highest, reset by three consecutive increases. Both cases are tests.
- **Every symbol of a response is tracked**, not only the configured ones. A newly listed pair is live at once, and a
  source that is configured for one pegged pair still has other quotes that move.
- **A paused process** wakes with expired quotes and samples at once, which would turn a 12 s pause into an abstention
  on all pairs. `WaitUntilRefreshed` holds the protocol loop for at most 400 ms, only after a missed poll or a start.
- **Wrong guess: an estimate is followed by its sample.** A node that is behind announces the next sample before it
  takes the current one. The late sample found expired quotes, and then overwrote the next estimate, so the next round
  missed its final poll. Polls now repeat until an overdue sample is taken (`TestSampleAfterTheNextAnnouncementIsPriced`).

## Cost

AMD EPYC VM shared with other jobs (load 10 to 30 on 32 cores), `GOMAXPROCS=1`, 400 pairs, 3 sources.

| | Measured |
|---|---|
| Process CPU per round against `oracle market`, period 1 s / 3 s / 30 s | 7.0 / 6.9 / 8.4 ms (6, 6 and 9 polls) |
| Start to live sources | 110 ms |
| `Sample`, first version: a map lookup per quote | 54 to 113 µs warm, 350 to 430 µs cold, up to 8 ms for 4,000 pairs |
| `Sample` from contiguous readings prepared after each poll | 41 µs warm, 100 to 270 µs cold, 0.5 ms for 4,000 pairs |
| `Sample` with every quote converted: rounding each quote / only the median | 290 / 180 µs, then 105 µs with readings |
| Parsing 400 entries with all the vendor's fields: Binance / Kraken / OKX | 0.2 / 0.6 / 0.8 ms |

Warm figures are from `go test ./internal/feed -run '^$' -bench .`. Parsing is about a third of a poll against the
simulator; the rest is system calls, wake-ups and table updates. Real bulk tickers list more than 400 symbols and
need TLS, so they will cost more than 8 ms per round; that was not measured.

## Scenarios

`oracle-lab run scenarios/market-NAME.toml`, 120 validators, 400 pairs and 2,000,000 accounts on one 32-core AMD EPYC VM
that other jobs kept at a load of 60 to 170. No run had a wrongful or a missed liquidation.

| Scenario | Rounds | Error p99 / max, bps | `no_price` |
|---|---|---|---|
| `healthy` | 20 of 3 s | 6.9 / 10.9 | 0 |
| `frozen-vendors` | 128 of 15 s | 6.4 / 9.7 | 0 |
| `frozen-pairs` | 20 of 3 s | 2.4 / 3.4 | The 115 unpegged of the 120 frozen pairs, in exactly rounds 5 to 14 |
| `crash` | 16 of 3 s | 2.4 / 4.4 | 0 |
| `vendor-faults` | 16 of 3 s | 2.8 / 3.9 | 0 |

The first runs of the last three, at a load of 1,100, missed most deadlines. Their prices were still within 6 bps, with
no avoidable `no_price`.

`frozen-vendors` passed but showed a wrong guess: that an early sample always has 300 ms of notice. In the round after
the clocks stepped, 38 members with fast clocks sampled at the pulse, before their final poll, and abstained on every
pair; 82 reports remained. Evenly spaced polls would have needed a fourth poll and quotes 10 s old. Instead, after a
pulse that is more than 1 s early, members sample at the end of the lead. `market-early-pulse.toml` isolates the case:
25% `no_price` before, none after.
