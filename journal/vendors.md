# More vendors

## Problem

Of the 400 most traded assets in a listing of November 2024, 157 lacked two built-in vendors and 179 had three. With Gate, MEXC, HTX and KuCoin,
383 have two and 350 have three. No vendor served currency pairs. A comparison with the vendors' documents had also found three mismatches.

No adapter has met a live vendor. One model wrote both the adapters and the simulator's dialects from the documents below, so a misreading
would be in both.

## Documents

| Vendor | Read | Not confirmed |
|---|---|---|
| Gate | Its REST and WebSocket pages as copied in rosssaunders/coincise (a00ae58b, November 2025); gateio/gatews (8a911c3); `docs/Ticker.md` of gateio/gateapi-go | Whether the bulk ticker is cached. A limit on subscriptions. That one unlisted symbol fails a request with code 2 is from other clients' tests and notes |
| MEXC | mexcdevelop/apidocs, branch `spot_v3_en` (November 2025) | Whether the bulk ticker is cached, or lists halted markets |
| HTX | huobiapi/docs, branch `v1_en` (June 2021); the `bbo` page in coincise | That an error repeats the request's ID. A limit on subscriptions: the adapter sends 100 a second. That it answers ping frames, as RFC 6455 requires. The bulk ticker's page is from 2021 |
| KuCoin | The OpenAPI files and Go client of Kucoin/kucoin-universal-sdk (c2f39bdb, September 2026); its limits in coincise | What either timestamp means. Error 404 for an unlisted symbol is from sammchardy/python-kucoin#52, and its effect on a batch is unknown. Code 400 is treated alike, as a guess |
| OANDA | oanda/v20-openapi (70324cf, 2018) | Its production host, rate limit and hours are from memory. So is status 400 for one invalid instrument; the specification only lists that status |
| Tiingo | api.tiingo.com/documentation/forex and /docs/general/connecting | The answer for an unknown ticker, assumed to omit it. Current quotas. "EST" is read as New York time |
| Massive | massive.com/docs/rest/forex/snapshots/full-market-snapshot; the OpenAPI file and client of massive-com/client-go (2135745) | Its hours and quotas. Its page says that snapshots are cleared at midnight in New York and may refill only from 04:00, which would be a daily gap |
| Bybit | bybit-exchange/docs: the rate limit, errors and tickers | That a handshake reports the ban with status 403, as requests do |
| Coinbase's listing | Only other clients' use of `/api/v3/brokerage/market/products` | Its field names are from memory. It is another API than the stream's, and may list aliases that the stream rejects |

The simulator's bodies for rate limits are plausible, not recorded. It has no trades, so a volume changes with the sizes, which flatters polled Gate.

## Timestamps

The feed dates evidence by its own observations. A vendor's timestamp adds delay, so the danger is a delay that no timestamp shows.

| Source | Field | Meaning | Use |
|---|---|---|---|
| Gate stream | `result.t` | The book's update | The quote's time, and not the later `time_ms` |
| HTX stream | `tick.quoteTime` | The quote | The quote's time, and not the later `ts` |
| KuCoin stream | `data.timestamp` | Undefined | Order and delay. If it is the time of sending, a lag before that is invisible, as at Binance |
| HTX poll | `ts` | The response | Only rejects an old response |
| KuCoin poll | `data.time` | Undefined; a snapshot is taken every 2 s | As the response's time. The 2 s add to each quote's age, like an `Age` header |
| OANDA | `prices[].time` | The price's creation | The quote's time. The root's `time` is a cursor, and unused |
| Massive | `lastQuote.t` | The quote | The quote's time, and not `updated` |
| Tiingo | `quoteTimestamp` | The last refresh | Delay. A refresh is no change |
| Gate and MEXC polls | None | | |

## Decisions

- **MEXC has no stream.** It allows 30 symbols on a connection, and sends Protocol Buffers: 14 connections for 400 pairs, and 134 for 4,000. Its limit of
  500 requests in 10 s allows polls in every round of 1 s. The currency vendors' streams need keys, and were not built.
- **Subscriptions are tracked by request ID** at Gate, HTX and KuCoin, which send no snapshots. Otherwise a quiet symbol would be requested forever.
  A refused batch is repeated as single requests. Halving would cost about 2n requests if most symbols are unlisted, against n.
- **A handover waits for each acknowledgment.** Without snapshots, a new connection inherits quiet quotes. Binance accepts every request, but here a refused
  batch would have left inherited quotes that heartbeats confirm and no update reaches (`TestQuoteIsNotHandedToAConnectionWithoutItsSubscription`).
- **Currency vendors require `pairs`.** Selecting ISO 4217 codes by default was considered first. RON, MNT and SCR are also tokens, and three currency
  vendors would have agreed on the wrong asset.
- **They are not polled while closed,** which saves two days of quota in seven.
- **The new preset fields are not in `ResponseFormat`,** whose text is part of the key of a saved history. A new field there would have voided every history.

## The mismatches

| Mismatch | Fix |
|---|---|
| SO400: Bybit asks for 10 minutes after status 403, and Binance and MEXC ban for up to 3 days | `Retry-After` of status 418 counts for 72 hours, and is 2 minutes if absent. Bybit's 403 is 10 minutes. The wait covers all connections of a stream, which each used to dial alone. It is not shared with a polled source of the same vendor, or saved |
| SO401: no warning about regions | The manual and the generated configuration warn, and statuses 401, 403, 418 and 451 name their cause |
| SO402: Bybit's `ts` as a string; an OKX error that names no symbol | Both forms are accepted. After such an error, each unanswered symbol is requested alone, so only the unlisted one is lost |

`TestRefusedHandshakesBackOffAndHideTheURL` now expects the 10 minutes of status 429 that polls already had, instead of 5.

## What failed

- The first HTX adapter answered a ping from its read loop. On an unbuffered connection both sides then blocked in writes. Replies have their own goroutine now.
- A new test required 20 bps and a price in every round. The simulated books are up to 27 bps wide, so it requires the product's 50 bps. Two vendors without
  sizes (OANDA, Massive) priced a calm USD-JPY in only 29 of 40 rounds of 1 s, and in 40 of 40 at 30 s. A book that shows no order between ticks becomes overdue.

## A network on the new vendors

Four validators, 400 pairs, a period of 1 s, narrow books that change every second, and rounds 1 to 100 as a client verified them. Each row is one run on a
shared, loaded host. No round was skipped. The error is against the simulator's truth at the round's timestamp.

| Vendors | Firm of 40,000 | Error p50 / p99 / max, bps | Truth outside the bounds |
|---|--:|---|--:|
| Gate, HTX and KuCoin streamed; MEXC and the three currency vendors polled | 39,989 | 0.3 / 2.0 / 10.9 | 123 |
| All seven polled | 39,988 | 0.4 / 3.7 / 24.2 | 807 |
| Control: four earlier streams | 40,000 | 0.3 / 1.5 / 19.3 | 51 |
| Control: four earlier polled APIs | 39,977 | 0.4 / 3.3 / 22.4 | 771 |

The controls also miss the truth, so the misses are not specific to the new adapters. The likely cause is that a poll precedes the sample by 200 ms while
bounds are about 1 bps wide. A later [review](review-vendors-and-codings.md) confirmed that, and found that Gate caches its bulk ticker.
