# CPU per stream message

## Problem

A stream message cost 6 µs, and messages were 82% of a streaming validator's CPU. The target is 2 µs. **The result is 3.0 to 3.4 µs, which misses it.**

`BenchmarkStreamLoad/20000_per_second` measures the whole process, with each message in its own TLS record and four samples a second. The builds alternated three times, under other load.

| Build | µs per message |
|---|---|
| Reflection (`go-json-experiment/json`) | 6.0, 5.7, 5.9 |
| With the scanner | 4.0, 3.9, 3.8 |
| With the scanner and the frame reader of `gobwas/ws` | 3.3, 3.4, 3.0 |

## The scanner

`BenchmarkDecode` includes the update of the symbol's state. Cells are ns, from one run each.

| | Binance | Bybit | Coinbase | Kraken | OKX |
|---|--:|--:|--:|--:|--:|
| Reflection | 2,263 | 3,392 | 3,016 | 4,942 | 4,529 |
| Scanner | 430 | 678 | 868 | 1,160 | 1,087 |

The scanner accepts only compact ASCII JSON without escapes, exponents or repeated keys. Any other message goes to the general decoder, which alone decides what is malformed.
So the scanner has one obligation, which a differential test can check: what it accepts, the general decoder decodes to the same value. A vendor that changes its layout costs CPU, and no quote.

The poll parser's scanner (`feed/scan.go`) did not fit, because it neither converts numbers in the same pass nor detects repeated keys. No other JSON library was timed.

A test applies about 40 edits at each position of each vendor's message, and found that the first version accepted `{` as an empty object. The fuzzer ran 1.4 million inputs without a difference.
On recordings (nkaz001/hftbacktest and cryptofeed), 184,046 messages were scanned with equal results. The general decoder got 6 of Coinbase's 9,949, none of Bybit's, and 34,421 of Binance's,
whose recording includes a trade channel that the feed does not subscribe to.

## The WebSocket library

After the scanner, the profile's top entry was `coder/websocket`: it takes a lock made of channels three times per message, with a `select` each, which was 20% of the CPU.
It has no option to avoid them. `gobwas/ws` reads frames from any `io.Reader`, so the handshake still goes through the feed's HTTP client, with its proxy and test transports.
The cost is 150 lines in `socket.go`. The simulated exchanges keep the other library, so the tests run one implementation against the other.

Two mistakes were found by tests. A close frame between two fragments returned `io.EOF`, which completed the truncated message. And a `sync.Mutex` around a blocked write stopped
the virtual time of `synctest` forever.

## What remains

In the profile before the last change, a message cost about 0.75 µs in TLS and `read`, 0.6 µs in the scanner with its copy of the message, and 0.55 µs in the quote's history.
Those three alone are 1.9 µs, so 2 µs end to end also needs a cheaper history, or vendors that put several messages into one record.
