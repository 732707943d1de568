# Streaming sources

## Problem

The final poll started 200 ms before the sample, and price age, which counts from the sample, hid that. The lab now
makes one pair's price a clock, so each published round dates its own quotes: polling measured 206 to 210 ms.

A fit over all 400 pairs would have needed no such pair, but the walk's 25 ms ticks would have been its resolution. A
staircase of jumps before the sample would have measured only scenarios written for it. Neither was built.

## One connection, one set of symbols

| Option | Result |
|---|---|
| Subscribe and unsubscribe on an open connection | Not built: five more request formats, and state shared between the reader and the caller |
| Close, then reconnect | Not built: every validator gets a shutdown notice at once, and Binance sends no snapshot, so quiet markets would be unpriced until their next change |
| **Open the next connection, then close the previous one** | One mechanism for notices, the 24-hour limit, changed pairs, rejected symbols and inconsistent books |

The first version handed every Binance quote to the next connection. Reading it again showed that a hung or silent
connection would pass on stale quotes, which the new one's pongs would then confirm. The previous connection must now
answer a ping after the next has subscribed. A crossed Coinbase book, which lasts for a whole auction, would have
reloaded 200 books every 3 s; such renewals now wait for an age of one minute.

A heartbeat is the time at which an answered ping was *sent*. The time of receipt would make a backlog, or the buffer
of a paused process, look current, and Binance has no timestamps to show otherwise.

Only Kraken names a rejected symbol in a field, and Bybit fails the whole request. Whether OKX does was not found. So
one rule serves all: the symbols that the error text names are rejected, and the unanswered ones are requested again.
Bybit's older documents allow deltas at level 1 and the newer ones do not; a delta ends the connection.

A malformed message ends the connection instead of being skipped. A skipped update leaves the old quote standing while
pongs continue. The same holds for a flood. The simulator's garbage mode found that 1e-40 to 1e40 passed as a book.
With one limit of 8 MiB for all vendors, oversized messages raised a validator's peak RSS from 29 to 103 MB. Only Coinbase needs that much.

The Coinbase book was compared with the `ticker` messages of the same recording (cryptofeed): its top equalled the
ticker's within 100 ms in 85 of 85 cases.

## Faults of one symbol, and renewals

A review found seven faults with a mock of the five exchanges. Most had one of two roots.

**A new connection took a symbol at its first message, and the old one closed after a fixed 2 s.** With 120 unlisted symbols at Bybit,
280 quotes fell to 82 every hour, and a slow replacement held back the heartbeat of a healthy connection.

| Option | Result |
|---|---|
| Remember the rejected symbols, and keep the fixed overlap | Not built alone: a newly delisted symbol or a dropped request still leaves a gap |
| Leave a connection that owns no symbol out of the heartbeat | Not built: Coinbase's first snapshot makes it an owner, while 199 books precede its pong |
| **The new connection delivers nothing until it has answered for every quoted symbol and has no backlog** | No gap in any test. The map of owners and its lookup for each message are gone. An added pair waits for the handover, about 1 s and at most a minute |

Rejected symbols are remembered too, and requested apart from the others. That helps where no old connection is left: at Bybit, with 70 of
100 symbols unlisted, a reconnection has all 30 quotes within 0.9 s. The first connection needs 7.8 s for 280 of 400.

**A fault of one symbol ended the connection, or went unnoticed.**

- A malformed message that is JSON and names its symbols now withdraws only those. A Coinbase level with an invalid size stays in the
  book, and matters only while it is the best. Skipping it would have hidden a real order.
- A discarded book needs a new snapshot, and so a new connection. With the fixed age of one minute, the simulator's garbage mode left Coinbase
  without quotes for that minute. The age now doubles from 4 s. The first version also doubled it after a failed connection, and reached
  the minute anyway. A permanently malformed product costs about 8 connections in the first 5 minutes.
- Any unanswered request is repeated, once a later pong shows that its answer is not merely queued. That includes Binance, where a
  subscription is idempotent and a quiet symbol cannot be told from a lost request.
- An error that names no symbol ends only a connection without quotes. At Binance it still ends any, because the next connection inherits quotes.
- A pong confirms a symbol only within its vendor's documented repeats. Replays had to add those repeats, because a recording may lack them.
- Kraken's `instrument` and Coinbase's `status` channel withdraw markets that match no orders. Their fields follow copies of the vendors' documents
  and other clients, not captures. Kraken sends all markets in one message, so its limit rose to 8 MiB. OKX has a similar channel, which was not added:
  its format was not confirmed, and the vote already ignores a book that only shrinks.

Still open: one hung connection of a source with several holds back the heartbeat of all, until its ping times out after 10 s.

## CPU time

The guess was that JSON would dominate. It takes 1.7 to 3.7 µs a message (`BenchmarkDecode`), which is 0.03 to 0.07 cores at
20,000 a second, so the adapters use plain structs. Waking the process took the rest.

`BenchmarkStreamLoad`: three TLS streams, each message in its own packet, on an idle 32-core AMD EPYC VM, three alternating runs.

| Reading | Cores at 20,000 a second | Price age p50 |
|---|--:|--:|
| On each packet | 1.08 to 1.18 | 3.6 to 5.3 ms |
| **`SO_RCVLOWAT` of 32 KiB, and a deadline every 50 ms, or every 2 ms before a sample** | 0.17 to 0.19 | 5.6 to 7.4 ms |

Sleeping between reads was not tried: Go keeps each socket in its poller, so every packet would still wake a thread.
Draining the sockets inside `Sample` would need no estimate of the sample time, but would put the backlog on the commit path.

At real rates, about 2,700 messages a second, streams cost a validator 28 ms of CPU a second more than polling at a period of 2 s.

### Larger batches

On machines, streams doubled a validator's CPU time. `BenchmarkRound` (`-cpu 1 -benchtime 8x`) reads five simulated exchanges over TLS at a period of 2 s.
Ranges are over three runs, with the variants side by side on a busy 32-core AMD EPYC VM.

| Change | CPU per round, ms | Quote age at the sample, p50, ms |
|---|--:|--:|
| None: every 50 ms, low-water mark 32 KiB | 89 to 94 | 7.8 to 9.3 |
| The new handover: one map lookup and lock less, and no quote for a Coinbase heartbeat | 87 to 98 | 7.5 to 9.0 |
| That, with only the mark at 512 KiB | 86 to 96 | 8.3 to 9.3 |
| That, with only the interval at 200 ms | 73 to 81 | 7.4 to 11.0 |
| **Both** | 57 to 66 | 8.5 to 10.4 |
| Both, with an interval of 500 ms | 53 to 58 | 8.6 to 10.1 |

The guess was that system calls and the scheduler cost the time. They are about 15% of either profile. Everything shrinks together,
so the likely cause is cold caches after each wake-up: a message takes 1.3 to 3.0 µs to decode in a loop, and about twice that in small batches.
500 ms was not chosen. It gains 4 ms, and the receipt time that dates each change would be late by half of the shortest period.

The lead before a sample grew from 10 to 20 ms, to decode the last batch. Three things keep a longer interval from ageing the quotes. An announcement moves
the deadlines of waiting readers. A new socket is read promptly for 500 ms, so that its handshakes wait for no batch. So is any socket after a pause of the process.

In the lab, with 4 validators, `GOMAXPROCS=1`, three streams and three alternating runs, a validator's CPU time per round fell from 78 to 83 ms to 53 to 57 ms,
against 24 ms with polling. `quote_lead_ms` had a median of 17 to 19 ms before, and 13 to 17 ms after.

JSON is now 40% of the profile, the WebSocket library and TLS 24%, and the quote table 15%. Walking a message with GJSON took 0.67 µs instead of 1.3
for Binance, and 1.8 instead of 2.7 for OKX, without the handler. That would gain an estimated 8 ms of 60 and lose the type checks, so it was not built.
fastjson took 1.4 to 1.6 µs for OKX, against 3.9 in the same run. It keeps a node for every token, so an 8 MiB message could hold hundreds of MB. It was not built either.

On 120 single-core machines with three streams, a validator now takes 106 ms per round, against 67 with polling. JSON is 19 ms of that.
