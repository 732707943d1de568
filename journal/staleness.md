# Detecting frozen quotes

[sampling.md](sampling.md) has the third design of the vote. The first release called an unchanged price dead. [The second design](#second-design-liveness-from-evidence) replaces that rule, and keeps
its dating of changes and its poll schedule. `max_unchanged` in the first part is now the fixed window of 4/5 of a period.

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

# Second design: liveness from evidence

## Problem

The *thin* column above was the whole story on real markets. Two venues quiet at 1.05 were dropped, and a third at 105 set the price.
The simulator had hidden it, because its prices moved every 25 ms. Requiring two sources alone left a quarter of the pairs unpriced.

The mistake was one verdict for two questions: *may this quote vote?* and *is there evidence that this market is current?* A quiet quote
that agrees with a moving one is harmless whether or not it is frozen. So quiet quotes vote, and the pair needs one `live` quote among
the majority. A false verdict on one vendor then costs little, and a freeze before a restart is caught without any stored history.

## Rules tried, on the same data

Each row is the code with that rule patched in or out. "First release" is emulated that way, on midpoints, since it could not read them.

- *FX*: priced share of the recording at 30 s. *Books*: that of 400 simulated pairs, 1,200 rounds of 30 s.
- *Wrong*: results over 50 bps from the truth among 144,000, with one wrong vendor (150 seeds).
- *30%* and *3%*: the longest time for which a pair stayed priced after that share froze at all vendors, at 4 s. For 3%: the busiest quarter / the second.

| Rule | FX | Books | Wrong (max) | 30% | 3% |
|---|--:|--:|--:|--:|--:|
| First release: unchanged for 0.8 periods is dead, one source suffices | 90.9% | 80.7% | 2,645 (13,000 times) | 0 | 0 / 0 |
| The same with two sources | 72.4% | 75.7% | 27 (100 bps) | 0 | 0 / 0 |
| Any quote of a live source is live, for up to 10 minutes | 99.99% | 100% | 0 | 10 min | 10 / 10 min |
| **All rules below** | **99.96%** | **99.98%** | **0 (42 bps)** | **0** | **8 s / 2 min** |
| Without a learned limit per quote | 84.0% | 99.0% | 0 | 0 | 0 / 0 |
| Without sizes as evidence | 99.96% | 99.97% | 0 | 10 min | 9 / 10 min |
| Without evidence from pairs that stop together | 99.96% | 99.98% | 0 | 10 min | 8 s / 2 min |
| Without holding thin venues to a stopped busy one's limit | 99.97% | 100% | 0 | 10 min | 9 / 10 min |
| Without confirmation by an overdue quote | 99.93% | 99.98% | 0 | 0 | 8 s / 2 min |
| Without the rule that a majority must not predate a dissent | 99.96% | 99.98% | 0 | 0 | 8 s / 2 min |
| Agreement within 100 bps instead of 80 | 99.96% | 99.98% | 49 (53 bps) | 0 | 8 s / 2 min |
| Without subtracting a rate's margin from a pair's range | 99.96% | 99.98% | 12 (71 bps) | 0 | 8 s / 2 min |

The dissent rule shows no gain here, because all books follow a crash at once. Without it, two last-trade venues publish the price from
before a 20% crash until they trade (`TestThinVenuesDoNotOutvoteAMoveThatTheyHaveNotSeen`). It costs 2.7% of the results under a wrong vendor.

## Steps and wrong guesses

The shares are for the FX recording at 30 s unless stated.

- **The estimator.** A mean of the silences is poisoned by one freeze, and a decaying maximum forgets it only after hours. The second
  longest of a ring ignores one freeze, and follows the heavy tail. These alternatives were only argued. 32 buckets instead of 16 took
  the books from 99.906% to 99.976%.
- **Four times the usual silence** gave 99.71%: quiet FX hours have far heavier tails than a Poisson process. Limiting the suspicion of other
  vendors to busy quotes gave 99.88%, and 8 to 16 more seconds per second above a knee 99.93%. The knee at 7 s keeps a pair that changes
  every second within a period of 30 s.
- **Wrong guess: that limit on suspicion was still needed** once the knee existed. It let a thin venue keep a frozen mid-rate pair priced
  for 10 minutes instead of 2, and removing it cost nothing.
- **Wrong guess: confirmation by an overdue quote could go**, as the table suggested. At four other sampling offsets the FX share was then
  99.81% to 99.91%. It is back, limited to 90 s, and the replay now runs five offsets: 99.95% to 100%.
- **Group evidence** first fired on healthy markets, twice in 300 rounds: 41 of 400 thin quotes had looked regular by luck, and 9 of those fell silent.
  It now needs 5% of all quotes. At a period of 1 s it never fired, since nothing changes reliably within 0.8 s, so its window is at least
  3 s. With last trades only it needs windows 4 and 16 times as long.
- **Counting only contents outside the last eight** defeats alternating caches, but a last trade that bounces between bid and ask is then
  rarely new: a 30% freeze took 90 s at a period of 30 s, and 10 minutes at 1 s. Each quote now learns both limits: no round, and 11 s.
- **Last trades after 10 minutes.** Dropping them priced 98.9% at 30 s, letting them confirm 99.81%, and letting them vote for an hour
  99.91%, while the p99 error rose from 32 to 35 bps. No rule should reach 10 bps on last trades: by a Poisson estimate, even the busiest
  venue's last trade is over 10 bps off in about 4% of the results. Preferring the newest trade would let one ticking vendor set the price. The
  presets therefore read bid and ask.
- **A volume is not a book.** Ending a pegged market's exemption at its first change of size unpriced USDC for 6.5% of the depeg, whose
  bars have volumes. Only a quote with distinct bid and ask now ends it.
- **One wrong vendor of five unpriced pairs**, which a run with 11 validators showed and the property test did not, since it bounds errors only. A jump of 300 bps
  cost 39 of 400 pairs for a round, through the dissent rule, and a frozen busy vendor up to 142 for three rounds, through the suspicion of
  thin venues. Three live books now overrule a single dissent, and a suspicion ends when other vendors update the busy frozen pairs: 0 in both cases.
- **Sequence numbers and timestamps as evidence** were rejected without a trial: the freeze that matters keeps them fresh.
- **The first counterexamples of the property test were the test's own:** it converted a lagging vendor's book at the current rate.

## What cannot be had

- A pair that changes once a second, at random, is silent for 3.2 s in 4% of the rounds, and for 0.8 s in 45%. If it alone freezes, no rule can
  unprice it within a period of 4 s or 1 s and still price 99.9%. It takes up to 23 s.
- `market-vendor-faults` has five of ten vendors faulty. With three vendors each, a validator has two right ones with a probability of 63%,
  below the quorum. With 120 validators, all 13 faulty rounds had no price, and none was wrong. With five each, all were priced, within 5.8 bps.
  Letting the last vendor continue near the previous price would pass, but that vendor could then hold or walk the price. The same goes for
  using a peg as the second opinion on a conversion rate.

## Cost of the second design

`go test ./internal/feed -run '^$' -bench Sample -cpu 1`, 400 pairs and 3 sources, on an AMD EPYC VM. `Sample` took 0.035 ms in the first release, which
compared one prepared expiry time per quote. It now judges each quote, vote and group at the sample, because streams change until then: 0.64 ms.
Integer instants instead of `time.Time` saved about a quarter, measured on a loaded machine, and votes that point to their reading no measurable amount. The rest of the
profile is flat. It is about 0.1% of a price's age, so the work stopped there.

## Counterexamples from an independent review

Each is a test of `internal/feed` that failed first. The property test had missed them:
it runs 24 rounds, on books, with one wrong vendor.

- **The third freeze was published.** The usual silence ignores only the longest one, so two freezes of a minute taught the source and every quote a limit
  of over 10 minutes. A busy source's overdue silence is now subtracted before learning. A median of the buckets, and clipping at the current limit,
  were rejected without a trial: the first changes the tuning for heavy tails, and the second still grows fourfold per two freezes.
  A guess that two stream outages would do the same was wrong: a snapshot dates each quote's change before the gap.
- **The tolerance of the dissent rule never ended.** Two thin venues that traded just before a crash outvoted it until their next trade. It now lasts one sample.
  Treating changes between the same two polls as earlier priced only 99.51% of the depeg, whose bars change together, so they count as simultaneous.
- **A depeg made the right quote the dissenter.** Two thin converted quotes moved 10% with their rate, and counted as newer than the direct one.
  Dating the dissent at the last sample of agreement was rejected: it also unprices a majority whose members moved in different rounds.
- **Three vendors behind one proxy** were one vendor, so `min_sources` defaulted to 1, and the one that ticked published 105 against 1.05.
- **Two needless abstentions.** Pairs that share a symbol shared its dissent time. And a refuted suspicion returned when the busy quotes resumed.

The healthy, freeze and replay figures did not change.

## Two admitted limits, closed by a second review

**A busy pair that froze alone twice** learned the freezes, and stayed priced during the third. Each rule below drops long silences from a history
that is otherwise busy. The figures are priced shares at 30 s: FX at its worst offset, and the simulated books. The target is 99.9%.

| Silences that are not learned | FX | Books |
|---|--:|--:|
| None | 99.952% | 99.977% |
| Above 7 s, if two thirds are at most 3 s | 98.46% | 99.46% |
| Above 15 s, if two thirds are at most 3 s | 99.89% | 99.946% |
| Above 8 s, if four fifths and all the others are at most 4 s | 99.57% | 99.86% |
| Above 15 s, if four fifths are at most 7 s | 99.952% | 99.953% |
| Above 7 s and four times every shorter one, if two thirds are at most 7 s | 98.46% | 99.56% (40 rounds) |
| **From 28 s, if they are at most a third and the second longest of the rest is at most 7 s** | **99.952%** | **99.975%** |

The relative rule was the expected winner. The likely cause of its failure is that polls quantize silences, so healthy quotes show such gaps too.
Pauses of 7 to 28 s are still learned: every rule that dropped those of under 15 s missed the target.

**An old quote times a new rate** gave 90 instead of 100 when every vendor was converted, because the rate's move mattered only against a dissent.
Such a quote now does not vote (`rate_moved`). The rate was also recorded at the first sample after a change, which hid a depeg in the same round for good.
It is now the previous sample's, unless the quote changed no earlier than the rate. That round itself stays priced: otherwise a busy streamed quote,
whose rate always has a later tick, would lose the round of every depeg. BTC from its thin USDC market alone fell from 97.4% to 95.7% priced; the other replays kept their shares.
