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
