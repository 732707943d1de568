# The market simulator

## Problem

Simulators on different hosts must agree on the true price without talking, a checker must get the price at any
past instant, and one process must answer 360 requests in the 200 ms before each sample.

## True price

| Option | Result |
|---|---|
| A random walk stepped from a start time | Not built: O(elapsed time) after a restart, and it needs a shared origin |
| A sum of sines | Not built: smooth, so the volatility is right at one time scale only |
| **Lévy's construction from a counter-based hash** | 43 µs for 400 pairs at any instant. The standard deviation is within 3% of 10 bps × √(t / 30 s) at 200 ms, 30 s and 1 hour |

The walk has 22 levels over 25 ms ticks. Its top-level endpoints, 29 hours apart, are independent, so prices stay
within about 4% (one standard deviation) of their base in any year. Jumps multiply the walk at their exact time.

Faults have absolute start times. An offset from the process's start would differ between hosts, and so would a
time without a UTC offset, which is therefore an error. A freeze overrides noise, bias and outliers: otherwise a frozen
quote would change, and the test would be easier than the fault. `GET /faults` counts altered responses, not elapsed
schedules, so a fault on a vendor that nobody reads shows as having had no effect.

## Cost of a response

`go test ./internal/market -run '^$' -bench . -cpu 1`, 400 pairs, including the loopback client, on a shared AMD EPYC VM.
Symbols are formatted once, and the walk is computed once per tick.

| Price formatting | Per response |
|---|---|
| `strconv`, shortest exact form (17 digits) | 119 to 129 µs |
| **`strconv`, 9 significant digits** | 93 to 125 µs |
| A custom integer formatter | 87 to 93 µs |

The guess was that `strconv` would be ten times slower than the custom formatter. It costs about 25 µs more, so the
custom one was removed. A burst of 360 requests takes about 40 ms of one core, and a host with one validator 0.3 ms.

Vendor v has the generic, Binance, Kraken or OKX shape by v modulo 4, so every devnet and lab run exercises all presets.
Binance's shape was checked against its SDK's models and endpoint tables, and OKX's against copies of its API reference.
Kraken's reference confirms the bulk request. Its default keys are irregular (`XXBTZUSD`), so the preset asks for
`assetVersion=1`; that parameter and its `BTC/USD` keys were confirmed only in other projects' client code.

## Order books

The first model moved every price every 25 ms, which hid that real quotes are mostly unchanged. It stays as
`model = "noise"`, because existing files and scenarios depend on it.

| Option for a quiet quote | Result |
|---|---|
| Sample the continuous walk at each venue's own events | Not built: the thinnest venue's quote would be minutes old and 35 bps off, which arbitrage prevents |
| Round the continuous walk to a grid | Not built: it crosses a grid of 5 bps about twice a second, so nothing is quiet |
| **The true price moves only at the pair's events, and each venue rounds it to half its spread** | Over three quarters of the bids are unchanged after a second, and each book encloses the truth |

Events are hashes of time slots with two levels of bursts, so the model is still a pure function of the clock. The busiest
vendor sends about 1,300 messages a second. Three size changes per trade come from BTC and ETH. That is too few for thin
markets: Coinbase's recorded ones had 97 trades and 1,080 changes of the midpoint. The model is harsher than those markets.

A validator prices a pair only after it has seen a change, so a new devnet had 297 of 400 pairs in round 1 and 398 after a
minute. Raising `activity` to 30 would have cost 30 times the messages. `max_quiet_ms = 1000` adds at most 400 a second.

The WebSocket library flushes after each message. The simulator holds the flush until the end of a step, and formats each
message once for all subscribers.

`market-vendor-faults` had three sources per validator and five faulty vendors of ten. Once no single vendor may set a
price, 63% of the members have two correct ones, under the quorum, and all 13 faulty rounds were `no_price`. Its faults and
limits are unchanged, and it now has five sources per validator.

## Real spreads, dispersion and halts

Spreads of at most 27 bps, books centered on the truth and venues that jump together hid several kinds of wrong price. The reference is a captured
Bybit response with 384 USDT markets: a median spread of 29 bps, 87 above 80 bps and 30 above 200.

| Option | Result |
|---|---|
| That distribution at every venue | Not built: Binance's recorded books are far narrower, and 8% of all books would exceed a validator's limit |
| The busiest venue stays narrow, and the other four are log-normal up to 190 bps | The five together have a median of 29 bps and a quarter above 80. A validator with three wide vendors rightly left 5% of the pairs unpriced, and `market-streams` had 2.2% against its limit of 0.1% |
| **The same, but only the two thin venues exceed 100 bps** | The same quantiles. It assumes that a listed pair has a usable book at most venues. A pair that is wider everywhere has no price |

A wide book is skewed, so that the truth can be anywhere between its bid and ask. With the rules of that time, the p99 error of a healthy market rose from
under 10 bps to 24, and the property test had 133 wrong results of 28,800. `spreads = "narrow"` keeps the former books for comparisons.

A dispersion gives each vendor a constant offset, in a random order for each pair. A wandering offset was not built: it would change every quote in every
step, and so make thin books look busy. It is a separate fault, because existing scenarios bound the error after a jump.

Pegged pairs lost their exemption from evidence. Serving whole books in the noise model would have changed the workload of every polling benchmark. So only
the pegged entries carry sizes, even on Binance's last-trade endpoint, where the real one has none. The presets read them without a change of configuration.

### The manual's sources at 120 validators

`scenarios/market-manual.toml` ran three times, on a 32-core machine whose load average was 40 to 240. Each run published all 16 rounds.

| Run | Unpriced, of 400, in the three rounds of the crash | After the depeg | Largest error | Wrongful liquidations: outside the range / against the median venue | Violations |
|---|---|--:|--:|---|---|
| 1 | 22, 14, 37 | 112 | 140 bps | 0 / 1,223 | None |
| 2 | 36, 28, 29 | 102 | 149 bps | 0 / 436 | `inclusion`, one pair |
| 3, with wide books kept as supporters in a crash | 8, 6, 0 | 107 | 153 bps | 0 / 415 | `inclusion`, one pair |

Outside the dispersion the largest error was 26 bps. Within it, a price is anywhere in the venues' range, and the lab's 50 bps around one true price called that
wrongful. The lab now allows 50 bps beyond the range while a dispersion lasts. An engine that needs less cannot get it from venues that are 3% apart.

In each violation, 82 or 83 validators reported the pair, against a quorum of 81, and 5 or 3 members that waited for a core were too late to count.
The scenario has not been run on an idle machine. Its first version also demanded that every pair have a price in every round, which real update rates do not allow.
Its bound of 4% unpriced was set after run 1, and guards against regressions only.

Five seconds after the depeg, a quarter of the pairs have no price for one round: their converted books have not changed since the rate moved, and Kraken is down.

## Liquidation engine

An account is 24 bytes with two positions, and an unpriced pair is NaN, so one comparison per account decides between
solvent, insolvent and unpriced. `GOMAXPROCS=8 go test ./examples/liquidator/engine -run '^$' -bench .`, 2,000,000 accounts:

| Round | 8 cores | 1 core |
|---|---|---|
| Quiet, 2,807 liquidations | 2.6 to 2.8 ms | 4.7 to 6.5 ms |
| Crash, 704,643 liquidations | 6.5 to 12.6 ms | 10 to 15 ms |
